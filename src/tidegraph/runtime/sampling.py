"""Stand for many weighted items by a few, so that any subtotal is right on average."""

import random
from bisect import bisect_right
from collections import Counter
from collections.abc import Sequence
from itertools import accumulate


def weighted_sample(weights: Sequence[float], most: int) -> dict[int, float]:
    """Up to ``most`` positions, in order, each with the weight that it now stands for.

    The items are laid end to end and cut into equal strata, and the same random point is taken in
    each. So the sample is spread evenly, and has every item that is heavier than a stratum.
    """
    if len(weights) <= most:
        return dict(enumerate(weights))
    ends = list(accumulate(weights))
    stratum, last, offset = ends[-1] / most, len(ends) - 1, random.random()
    hits = Counter(bisect_right(ends, (i + offset) * stratum, hi=last) for i in range(most))
    return {position: count * stratum for position, count in hits.items()}
