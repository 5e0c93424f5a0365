"""The last lines of a run."""

from collections import Counter

from tests.runner.run import Run
from tests.runner.stages import STAGES

REPEATED_FAILURES, REPEATED_LINES = 10, 60


def print_summary(runs: list[Run], began: float, ended: float) -> None:
    """It repeats how the first failures ended, for whoever is shown only the end of the log."""
    for name, text in [each for run in runs for each in run.told][:REPEATED_FAILURES]:
        print(f"== The end of {name}", *text.splitlines()[-REPEATED_LINES:], "", sep="\n")
    for reason, count in sorted(Counter(skip for run in runs for skip in run.skips).items()):
        print(f"{count:4} {reason}")
    print(f"== Summary, in seconds\n{'':22}{'from':>6}{'to':>6}{'in jobs':>9}{'processor':>11}")
    for stage in STAGES:
        if own := [run for run in runs if run.job.stage == stage]:
            counts = _counts(own)
            print(
                f"{'FAILED' if counts['failed'] else 'ok':7}{stage:15}"
                f"{min(run.began for run in own) - began:6.0f}"
                f"{max(run.began + run.spent.seconds for run in own) - began:6.0f}"
                f"{sum(run.spent.seconds for run in own):9.0f}"
                f"{sum(run.spent.processor_seconds for run in own):11.0f} ",
                ", ".join(f"{count} {outcome}" for outcome, count in counts.most_common()),
            )
    for name in sorted(name for run in runs for name in run.failures):
        print(f"FAILED {name}")
    print("It took {} min {} s.".format(*divmod(round(ended - began), 60)))
    print(tally(runs))


def tally(runs: list[Run]) -> str:
    """An expected failure counts as skipped."""
    counts = _counts(runs)
    skipped = counts["skipped"] + counts["xfailed"]
    return f"{counts['passed']} passed, {counts['failed']} failed, {skipped} skipped"


def _counts(runs: list[Run]) -> Counter[str]:
    return Counter(outcome for run in runs for outcome in run.outcomes.values())
