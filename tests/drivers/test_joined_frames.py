"""A frame costs the scheduler far more than a message, so workers send few."""

import asyncio

from tests.drivers.cluster import Cluster
from tests.drivers.test_seeded_cluster import Analysts
from tidegraph.net.stream.dialer import Dialer
from tidegraph.protocol.control import Pong, TaskReport
from tidegraph.protocol.wire import Activity, Uploaded, WorkerCounters
from tidegraph.runtime.worker import incarnation


def test_uploads_and_figures_go_with_reports(tmp_path, monkeypatch, caplog):
    virtual, frames, send = Cluster(0, tmp_path, monkeypatch, caplog), [], Dialer.send
    monkeypatch.setattr(Dialer, "send", lambda x, sent: frames.append(sent) or send(x, sent))
    for name in "_PATIENCE_PER_PEER", "_LONGEST_PATIENCE":  # as among very many
        monkeypatch.setattr(incarnation, name, 0.3)

    async def run():
        await (analysts := Analysts(virtual, (300, [1]), detached=0)).start()
        await asyncio.sleep(30)
        await analysts.finish()

    def share_alone(kind):
        own = [frame for frame in frames if any(type(x) is kind for x in frame)]
        return sum(not any(isinstance(x, TaskReport | Pong) for x in y) for y in own) / len(own)

    virtual.run(run())
    assert share_alone(Uploaded) < 0.05
    assert share_alone(Activity) < 0.8 and share_alone(WorkerCounters) < 0.8
