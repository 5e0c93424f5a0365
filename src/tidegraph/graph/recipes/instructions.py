"""The language of recipes, shared by the client that writes them and the executor that reads them.

A recipe is marshalled. Most tasks of a plain graph are a *flat call*, which is a list::

    [function, place, literal, place, literal, ...]

Its arguments are the task's inputs in order, with each literal put in after ``place`` of them.
A negative place, ``~start``, instead gathers the next ``literal`` inputs into a list.

Any other recipe is a pair of a form and a body. Within a body, an *expression* is either a list
that starts with an operation, or else a constant. Constants are deeply immutable.

Functions, and other objects that are large or used twice, are *shared*: pickled once, into the
preamble or a blob, and named by a reference.
"""

from typing import Final

# Set in a recipe's first byte if only one task will see its value. To marshal, that bit says that
# the object may be referred to later, which it never is.
PRIVATE: Final = 0x80

# Forms.
EXPRESSION: Final = 0  # the body is an expression over the inputs
REPEATING: Final = 1  # (indexes, recipe): run the recipe on these of the inputs, some twice
STORED: Final = 2  # the body is a reference to a recipe that was too long to send with its task
PROTECTED: Final = 3  # the body is the recipe of a task that the scheduler will start at most once
CHAIN: Final = 4  # (names, recipes): each reads the one before; all but the last have their keys
SIDES: Final = 5  # (names, [(place, recipe)], recipe): those inputs first go through those recipes
BRANCHES: Final = 6  # (names, recipes), compressed: the others get the inputs, and feed the last
CONE: Final = 7  # a ``cones.Cone``, as a plain tuple, compressed

# Operations.
VARIABLE: Final = 0  # index: an input, or in a routine a parameter or the result of a step
CALL: Final = 1  # function, *arguments
CALL_NAMED: Final = 2  # names, function, *arguments: the last arguments go by those names
SHARED: Final = 3  # reference
PICKLED: Final = 4  # an encoded value
LIST: Final = 5  # *items
TUPLE: Final = 6  # *items
DICT: Final = 7  # key, value, key, value, ...
SLICE: Final = 8  # start, stop, step: all constants
ROUTINE: Final = 9  # routine, *arguments: a fused subgraph, given in place or by a reference
TAKE: Final = 10  # index: the last use of a routine's variable, which frees it
PASS_ON: Final = 11  # value: if it is a generator, something that pickles as it, for one reader
PLACED: Final = (
    12  # place, array: a literal, and where it lay in the client. See ``values.origins``
)
TOGETHER: Final = 13  # groups, body: each group gives a sequence of literals. See ``entangled``
MEMBER: Final = 14  # group, index: within such a body, one of those

# A routine is a pair: its steps' keys, encoded like a block of names, and its steps. Each step is
# an expression that adds a variable, and the last gives the result.

# A reference is ``page << PAGE_BITS | index``. Page 0 is the preamble, and any other is a blob's
# id. A page is a marshalled list of encoded values, but index ``WHOLE`` names an entire blob.
PAGE_BITS: Final = 10
WHOLE: Final = (1 << PAGE_BITS) - 1
