from tidegraph.protocol.wire import CacheWrites
from tidegraph.protocol.write_log import MOST_WRITES, WriteLog
from tidegraph.runtime.scheduler.sessions import cache_writes


def test_a_reader_is_given_what_came_after_its_count():
    (log := WriteLog(100)).add(CacheWrites({1: 1.0, 2: 2.0}))
    count = log.count
    log.add(CacheWrites({3: 3.0, 1: 4.0}))
    assert log.since(count) == CacheWrites({3: 3.0, 1: 4.0}, log.count)
    assert log.since(log.count) == CacheWrites({}, log.count)


def test_nothing_is_forgotten_and_a_reader_gets_it_in_pieces():
    many = range(2 * MOST_WRITES + 1)
    whole = CacheWrites(dict.fromkeys(many, 1.0), fetched=dict.fromkeys(many, (0.0, 7)))
    (log := WriteLog(100)).add(whole)
    heard = [log.since(100)]
    while heard[-1].has_more:
        heard.append(log.since(heard[-1].count))
    assert all(x.is_whole and max(len(x.written), len(x.fetched)) <= MOST_WRITES for x in heard)
    assert [name for x in heard for name in x.written] == list(many)
    assert [name for x in heard for name in x.fetched] == list(many)


def test_a_reader_is_told_if_it_may_have_missed_something():
    (log := WriteLog(100, room=2)).add(CacheWrites({1: 1.0}))
    assert [log.since(x).is_whole for x in (0, 100, 101, log.count + 1)] == [0, 1, 1, 0]
    assert log.add(CacheWrites({2: 1.0, 3: 1.0})).written == {2: 1.0}
    assert not log.since(log.count).is_whole


def test_a_full_log_vouches_for_no_fetch(monkeypatch):
    monkeypatch.setattr(cache_writes, "MOST_CACHED", 2)
    logs = cache_writes.CacheLogs(lambda _: None)
    fetches = [CacheWrites({}, fetched={name: (0.0, 7)}) for name in range(3)]
    assert [bool(logs.add_from_worker(x).fetched) for x in fetches] == [True, False, False]
