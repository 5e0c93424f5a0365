from tidegraph.protocol.wire import CacheWrites
from tidegraph.protocol.write_log import MOST_WRITES, WriteLog


def test_a_reader_is_given_what_came_after_its_count():
    (log := WriteLog(100)).add(CacheWrites({1: 1.0, 2: 2.0}))
    count = log.count
    log.add(CacheWrites({3: 3.0, 1: 4.0}))
    assert log.since(count) == CacheWrites({3: 3.0, 1: 4.0}, log.count)
    assert log.since(log.count) == CacheWrites({}, log.count)


def test_a_reader_is_told_if_it_may_have_missed_something():
    (log := WriteLog(100)).add(CacheWrites(dict.fromkeys(range(MOST_WRITES + 1), 1.0)))
    assert [log.since(x).is_whole for x in (0, 100, 101, log.count + 1)] == [0, 0, 1, 0]
    count = log.count
    log.add(CacheWrites({}, is_whole=False))
    assert not log.since(count).is_whole
    assert log.since(log.count).is_whole
