"""Rewrite the documents' tables."""

from benchmarks.publish import pages, results

results.date_new_commits()
for page, text in pages.stale_pages().items():
    page.write_text(text)
