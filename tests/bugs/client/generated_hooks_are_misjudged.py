"""Items with generated pickle hooks: a container converts again, or an item loses an attribute.

``--control`` uses plain items.
"""
import dataclasses, functools, pickle
from typing import ClassVar
from kit import CONTROL, main_with_exit_hooks
import attrs
from tidegraph import Client

@attrs.frozen
class Plain:
    h: int
@attrs.frozen(cache_hash=True)
class Hashed:
    h: int
@attrs.define
class Cached:
    h: int
    @functools.cached_property
    def double(self): return 2 * self.h
@dataclasses.dataclass(frozen=True, slots=True)
class Base:
    h: int
@dataclasses.dataclass(frozen=True)
class WithClassVar(Base):
    name: ClassVar[str] = "unnamed"
@dataclasses.dataclass(frozen=True)
class WithInitVar(Base):
    name: dataclasses.InitVar[str] = "unnamed"
@attrs.define
class ABase:
    h: int
@dataclasses.dataclass
class Mixed(ABase):
    h: int
    name: str = "unnamed"
@dataclasses.dataclass
class Ordinary:
    h: int
class Prefix(dict):
    def __setitem__(self, k, v): super().__setitem__("run/" + k, v)
class Stations(dict):
    def __setitem__(self, k, v):
        object.__setattr__(v, "name", k); super().__setitem__(k, v)
def look(d): return [(k, getattr(v, "name", None)) for k, v in d.items()]

def check():
    wrong = []
    cases = [(Prefix, x) for x in (Plain, Base, Hashed, Cached)] + [(Stations, x) for x in (Ordinary, WithClassVar, WithInitVar, Mixed)]
    with Client(n_workers=1, progress=False) as client:
        for box, kind in cases:
            if CONTROL and kind not in (Plain, Base, Ordinary): continue
            item = kind(1); getattr(item, "double", None)
            d = box(); d["a"] = item
            got = client.submit(look, d).result(30)
            print(kind.__name__, "want", look(d), "got", got, "pickle", look(pickle.loads(pickle.dumps(d))))
            if got != look(d): wrong.append(kind.__name__)
    return wrong
if __name__ == "__main__":
    main_with_exit_hooks(check)
