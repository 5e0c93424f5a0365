"""What an enumeration's ``__new__`` did, other than set plain attributes, is lost in a task.

Both classes are recipes from Python's guide to enumerations. A member's own ``__doc__`` is silently
None, and a further value of a member finds ``_missing_``'s default. No fault is needed.
``--control`` keeps both in ordinary attributes.
"""

import enum

from kit import CONTROL, main_with_exit_hooks

from tidegraph import Client


class Variable(enum.Enum):
    def __new__(cls, name, description):
        member = object.__new__(cls)
        member._value_, member.__doc__, member.description = name, description, description
        return member

    TAS = "tas", "Air temperature"


class Unit(enum.Enum):
    def __new__(cls, *spellings):
        member = object.__new__(cls)
        member._value_, member.spellings = spellings[0], spellings
        for spelling in spellings[1:]:
            cls._value2member_map_[spelling] = member  # ``_add_value_alias_`` from Python 3.13
        return member

    KELVIN = "K", "kelvin"
    UNKNOWN = "?"

    @classmethod
    def _missing_(cls, value):
        return cls.UNKNOWN


def look():
    if CONTROL:
        return Variable.TAS.description, next(x for x in Unit if "kelvin" in x.spellings)
    return Variable.TAS.__doc__, Unit("kelvin")


def check():
    with Client(n_workers=1, progress=False) as client:
        found = client.submit(look).result()
    return [f"a task has {found}, and the script {look()}"] * (found != look())


if __name__ == "__main__":
    main_with_exit_hooks(check)
