"""Rewrite the documents' tables, and redraw the charts whose results have changed."""

from benchmarks.publish import pages, results

results.date_new_commits()
for page, text in pages.stale_pages().items():
    page.write_text(text)
if stale := pages.stale_charts():
    from benchmarks.publish import charts  # only this needs matplotlib

    charts.draw(stale)
