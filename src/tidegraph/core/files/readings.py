"""Let no task start from what its graph has stored since that task's first run.

A store to Zarr may be repeated, unless the graph is seen to read the same array. A function that
opens the array for itself is not seen, and would be applied twice. So a digest of what each task
reads there is kept for as long as its graph, and a later run must read the same.
"""

from tidegraph.core.files.facts import Facts
from tidegraph.core.files.logs import whole
from tidegraph.protocol.begun import FileNewsHeard, Readings, Run


class FirstReadings:
    def __init__(self, facts: Facts) -> None:
        self.by_graph: dict[int, dict[tuple[int, int], int]] = {}  # then by task and part
        self._facts = facts

    def compare(self, run: Run, readings: Readings) -> FileNewsHeard:
        known, new = self.by_graph.get(run.graph, {}), {}
        for part, digest in readings.digests.items():
            if (run.task, part) not in known:
                new[part] = digest
            elif known[run.task, part] != digest:
                return FileNewsHeard(0, reread=part)
        if new:
            self.restore(note := Readings(new, run.graph, run.task))
            self._facts.instructions.append(note)
        return FileNewsHeard(0)

    def restore(self, note: Readings) -> None:
        known = self.by_graph.setdefault(note.graph, {})
        known.update(((note.task, part), digest) for part, digest in note.digests.items())

    def survey(self) -> None:
        for graph in [x for x in self.by_graph if self._facts.of(whole(x)).is_over]:
            del self.by_graph[graph]
