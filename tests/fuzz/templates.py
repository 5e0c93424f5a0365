"""The lines that programs are made of. To cover something new, add a line here.

``<<a|b>>``
    One of the alternatives.
``$array``, ``$frame``, and the other kinds in ``programs.py``
    An earlier variable of that kind.
``$line``
    The number of this line.
Any other ``$name``
    One of ``CHOICES[name]``, which may have holes of its own.

Lines may name whatever is in ``vocabulary.py``. A line must have one serial answer: it may change
only a value that no other task reads, and must not depend on how strings hash.
"""

from typing import NamedTuple


class Family(NamedTuple):
    sources: list[str]
    steps: list[str]


def _lines(text: str) -> list[str]:
    return [line.strip() for line in text.strip().splitlines()]


CHOICES = {
    "seed": [str(seed) for seed in range(20)],
    "flag": ["False", "True"],
    "axis": ["0", "-1"],
    # A value of 64 kB or more travels in shared memory, or in pieces over a socket.
    "shape": ["(6, 6)", "(40, 40)", "(190, 190)", "(9, 30, 40)", "<<(7,)|(20000,)|(0, 3)|()>>"],
    "grid": ["(12, 5)", "(70, 40)", "(200, 150)"],
    "rows": ["12", "60", "0", "1", "3000"],
    "dtype": ["'f8'", "'f8'", "'f4'", "$odd_dtype"],
    "odd_dtype": [
        "'<<f2|>f8|g|c8|c16|i1|u8|>i4|?|masked>>'",
        "'<<M8[s]|m8[ns]|U5|S3|O|T|i2,f8>>'",
    ],
    "layout": ["'<<plain|fortran|strided|window|reversed|broadcast|read-only>>'"],
    "ndarray": ["laid_out(elements($shape, $dtype, $seed, $flag), $layout)"],
    "slice": [":", "::2", "::-1", "1:-1", "3:3", "[2, 0, 2]", "None", "0"],
    "reduction": ["sum", "mean", "std", "min", "max", "prod"],
    "column": [
        "'<<float|float32|int8|uint64|bool|complex128|object|decimal>>'",
        "'<<Int64|Float32|boolean|string[python]|str|category|ordered|recoded|sparse>>'",
        "'<<int32[pyarrow]|double[pyarrow]|string[pyarrow]|list>>'",
        "'<<naive|zoned|timedelta|period|interval>>'",
    ],
    "table": ["table($rows, $seed, $column, $column, '<<range|duplicates|hours|words>>')"],
    "parts": ["1", "2", "3", "7"],
    "atom": ["<<0|-0.0|NAN|-INF|2**70|1j|None|True|''|'x'|b'\\x80'|('x', 0)|(len, 'x')|...>>"],
    "value": [
        "$atom",
        "$ndarray",
        "$table",
        "elements((), $odd_dtype, $seed)[()]",
        "<<[$atom, $atom]|{2: $atom, 1: [$atom]}|Pair($atom, $ndarray)|Box($ndarray)>>",
        "<<bytearray(70000)|range(5)|collections.deque([1], 2)|collections.Counter('abb')>>",
    ],
    "annotation": ["<<retries=2|priority=1|timeout=600>>"],
    "set": ["worn_set(<<3|40|300>>, $seed)"],
    "error": ["<<ValueError('no', 1)|KeyError(('x', 0))|OSError(2, 'gone', 'f')|LookupError()>>"],
}

ARRAYS = Family(
    _lines("""
    chunked($ndarray, $seed, $flag)
    chunked(elements($shape, 'f8', $seed), $seed)
    da.random.default_rng($seed).normal(size=(<<30|150>>, 150), chunks=(<<20|100>>, <<40|150>>))
    da.<<ones|zeros>>($shape, dtype=$dtype, chunks=<<-1|100>>)
    stored($seed)
    """),
    _lines("""
    $array <<+|-|*|/|==>> <<$array|2|-0.0|1.1>>
    da.<<exp|sqrt|sin|isnan|signbit|negative|real|round>>($array)
    da.where($array > 0, $array, NAN)
    $array.astype($dtype)
    $array[$slice]
    $array[$slice, $slice]
    (lambda a: a[a > 0])($array)<<|.compute_chunk_sizes()>>
    $array.T
    $array.<<ravel()|reshape(-1, 2)|squeeze()|repeat(2, 0)>>
    $array.$reduction(<<|axis=$axis|axis=$axis, keepdims=True|split_every=2>>)
    $array.<<sum|mean>>()
    da.<<nansum|nanmean|nanvar|argmax|cumsum|nancumsum|median|flip|diff>>($array, axis=$axis)
    (lambda a: a - a.mean(axis=0))($array)
    (lambda a: a.rechunk(cuts(a.shape, $seed, $flag)))($array)
    (lambda a: a[np.random.default_rng($seed).permutation(len(a))])($array)
    (lambda a: a.shuffle([[*range(i, len(a), 3)] for i in range(min(3, len(a)))], 0))($array)
    $array.rechunk({0: <<1|3|20>>, -1: -1}).rechunk({0: -1, -1: <<1|3|20>>})
    da.<<concatenate|stack>>([$array, $array], axis=$axis)
    (lambda a: da.broadcast_to(a, (3, *a.shape)))($array)
    (lambda a: <<a @ a.T|a.T @ a>>)($array)
    (lambda a: <<da.tensordot(a, a, a.ndim)|da.einsum('...i,...i', a, a)>>)($array)
    $array.map_overlap(np.roll, shift=1, depth=1, boundary=<<'reflect'|'periodic'|0>>)
    da.<<pad($array, 2, 'edge')|roll($array, 3, 0)|tril($array)|topk($array, 2)|unique($array)>>
    da.lib.stride_tricks.sliding_window_view($array, 3, axis=$axis)
    da.ma.masked_invalid($array)
    $array.map_blocks(laid_out, $layout)
    $array.map_blocks(own, $line).map_blocks(scribble)
    da.<<take($array, [3, 0, 3], 0)|moveaxis($array, 0, -1)|tile($array, 2)|flatnonzero($array)>>
    $array.<<vindex[[0, 2], [1, 1]]|blocks[::-1]|clip(-1, 1)|view('u1')|any(axis=0)>>
    da.coarsen(np.<<mean|max>>, $array, {0: <<2|3>>}, trim_excess=True)
    da.<<histogram($array, 5, (-1, 1))[0]|percentile($array.ravel(), [50])>>
    da.<<fft.fft($array.rechunk({-1: -1}))|linalg.qr($array.rechunk({1: -1}))[1]>>
    da.<<apply_along_axis(np.sort, $axis, $array)|gradient($array, axis=0)|linalg.norm($array)>>
    assigned($array, <<0|slice(None, None, -2)|[2, 0]>>, <<0|NAN>>)
    annotated(lambda: <<$array + 1|$array[$slice]|$array.sum(axis=$axis)>>, $annotation)
    annotated(lambda: stored($seed)[:, :, <<:90|::2>>].sum((1, 2)), $annotation)
    (lambda a: a - a.mean((1, 2), keepdims=True))(stored($seed)[:, :, <<:90|::2>>])
    stepped($array, <<3|150>>)
    $array.persist()
    dask.persist($array, $array + 1)[<<0|1>>]
    """),
)

FRAMES = Family(
    _lines("""
    dd.from_pandas($table, npartitions=$parts)
    dd.from_map(table, [$rows, 0, $rows], [1, 2, 3], args=[$column, $column])
    """),
    _lines("""
    $frame['<<k|x|y|z>>']
    $frame[['k', 'x', '<<y|z>>']]
    (lambda f: f[f.k > <<1|9>>])($frame)
    (lambda f: f.assign(<<w=f.y|w=f.x * f.k|x=f.x - f.x.mean()|w=f.z.isna()>>))($frame)
    $frame.<<dropna()|ffill()|shift(1)|reset_index()|drop_duplicates('k')|nlargest(3, 'x')>>
    $frame.<<head(3, compute=False)|partitions[::-1]|sample(frac=0.5, random_state=1)>>
    $frame.repartition(npartitions=$parts)
    $frame.shuffle('<<k|y>>', <<|npartitions=$parts>>)
    $frame.shuffle('<<k|y>>', max_branch=2<<|, npartitions=5>>)
    $frame.shuffle(<<'k'|on_index=True>>, ignore_index=$flag)
    $frame.shuffle(<<'k'|on_index=True>>, ignore_index=$flag, max_branch=2)
    $frame.<<set_index|sort_values>>('<<k|x|y>>')
    $frame.merge($frame.drop_duplicates('k'), on='k', how='<<inner|outer>>', broadcast=$flag)
    readings($seed).merge(readings($seed), on='k').<<set_index|sort_values>>('t_x').partitions[0]
    dd.from_pandas(table(60, $seed, 'recoded', $column), $parts).shuffle('k')
    dd.concat([$frame, $frame])
    $frame.groupby('<<k|y>>', dropna=$flag).x.$reduction(<<|split_out=2>>)
    $frame.groupby(<<'k'|['k', 'y']>>).<<first()|count()|x.cumsum()|agg({'x': ['sum', 'var']})>>
    $frame[['k', 'x']].<<sum()|mean()|cov()|cumsum()|rolling(2).mean()|describe()|astype('f4')>>
    $frame.x.resample('1D').$reduction()
    $frame.categorize(['<<k|y>>'])
    $frame.map_partitions(own, $line).map_partitions(scribble)
    $frame.map_partitions(with_copied_columns).repartition(npartitions=1)
    $frame.<<merge($frame.head(5, compute=False), on='k', how='left')|loc[2:40]|query('x > 0')>>
    $frame[['x']].join($frame[['k']].head(9, compute=False), how='<<left|inner>>')
    $frame[['k', 'x']].<<map_overlap(pd.DataFrame.diff, 1, 0)|rolling('3h').sum()|melt('k')>>
    $frame.groupby('k').x.<<nunique()|median()|idxmax()|transform('sum')|apply(list)>>
    $frame.categorize(['k']).pivot_table(index='<<y|z>>', columns='k', values='x')
    $frame.persist()
    $series.<<$reduction()|count()|nunique()|quantile(0.3)>>
    $series.<<value_counts()|unique()|isna()|cumsum()|to_frame()|astype(str)|persist()>>
    $series <<+|*|==>> <<$series|2>>
    $series - $scalar
    (lambda f: gaps(f, f.partitions[:]))(dd.from_map(noise, [0, 1, 2]).repartition(npartitions=2))
    """),
)

XARRAY = Family(
    ["field($grid, <<'f8'|'f4'|'i2'|'c16'|'>f8'>>, $seed, $flag, $layout)"],
    _lines("""
    $labelled <<+|-|*|/>> <<$labelled|2>>
    $labelled.$reduction(<<|'time'|'lat'|'time', skipna=False|'lat', keep_attrs=True>>)
    $labelled.isel(<<time|lat>>=<<0|slice(None, None, -2)|slice(2, 2)|[3, 1, 1]>>)
    $labelled.<<T|cumsum('time')|diff('lat')|shift(time=1)|fillna(0)|expand_dims(member=2)>>
    $labelled.groupby('time.<<month|season>>').$reduction()
    (lambda t: t.groupby('time.month') - t.groupby('time.month').mean())($labelled)
    $labelled.resample(time='<<QS|YS>>').<<$reduction|first>>()
    $labelled.<<rolling(time=3, min_periods=1)|coarsen(lat=2, boundary='pad')>>.$reduction()
    (lambda t: <<t.where(t > 0)|t.weighted(abs(t.lat)).mean('lat')|xr.dot(t, t)>>)($labelled)
    $labelled.chunk(time=<<-1|9>>, lat=<<-1|4>>)
    $labelled.chunk(time=-1).<<quantile(0.9, 'time')|interpolate_na('time')|idxmax('time')>>
    $labelled.<<stack(cell=['time', 'lat'])|sortby('lat', ascending=False)|interp(lat=[0.5, 7])>>
    xr.concat([$labelled, $labelled], '<<member|time>>', join='outer')
    (lambda t: t.map_blocks(operator.neg, template=t))($labelled)
    xr.Dataset({'a': $labelled, 'b': $labelled})
    $labelled.<<sel(time='2000')|sel(lat=[0, 9], method='nearest')|integrate('lat')|roll(lat=2)>>
    $labelled.<<rolling(lat=3, center=True).construct('window')|groupby_bins('lat', 3).mean()>>
    $labelled.<<polyfit('lat', 1)|pad(time=1)|differentiate('lat')|reindex(lat=[-80, 1])>>
    xr.apply_ufunc(np.tanh, $labelled, dask='parallelized')
    xr.<<corr|cov>>($labelled, $labelled, 'time')
    $labelled.persist()
    $dataset.<<mean('time')|to_dataarray()|persist()|b|map_blocks(abs)|to_dask_dataframe()>>
    """),
)

BAGS = Family(
    _lines("""
    db.from_sequence(numbers($rows, $seed).tolist(), npartitions=$parts)
    db.range(<<7|100>>, npartitions=$parts)
    db.from_sequence([$value, $value, $value], npartitions=$parts)
    db.from_delayed([delayed(list)([]), delayed(list)($set)])
    """),
    _lines("""
    $bag.map(<<read|twice|Box|lambda n: n * 1.1|lambda n: 1 / n>>)
    $bag.map(own, $line).map(scribble)
    $bag.filter(lambda n: <<False|isinstance(n, float) and n > 0>>)
    $bag.map(twice).flatten()
    $bag.map_partitions(lambda part: <<list(part)[::-1]|tuple(part)>>)
    $bag.map_partitions(lambda part: (n for n in part)).map(read)
    $bag.<<sum()|mean()|std()|count()|max()|fold(operator.add, split_every=2)>>
    $bag.filter(lambda n: type(n) is int).<<distinct()|frequencies()|topk(3)|fold(max, initial=0)>>
    $bag.filter(lambda n: type(n) is int).groupby(lambda n: n % 3)
    $bag.filter(lambda n: type(n) is int).groupby(thirds, shuffle='tasks'<<|, max_branch=2>>)
    $bag.foldby(lambda n: type(n).__name__, lambda total, n: total + 1, 0, operator.add, 0)
    $bag.<<repartition($parts)|accumulate(max)|random_sample(0.5, 1)|take(2, compute=False)>>
    (lambda b: db.<<zip(b, b.map(read))|concat([b, b])>>)($bag)
    $bag.map(lambda n, other: (n, other), $item)
    $bag.persist()
    """),
)

CALLS = Family(
    _lines("""
    delayed(lambda: $value)()
    delayed($value, traverse=False)
    delayed(lambda: <<$set|[$set]|{1: frozenset($set)}|Box($set)>>)()
    delayed(totals)(delayed(<<count_up|grouped|refilled>>)(<<0|10>>))
    delayed(scribble)(delayed(with_copied_columns)($table))
    delayed(computed_within)($seed)
    """),
    _lines("""
    delayed(read)($call)
    delayed(<<twice|Box|copy.copy>>)($call)
    delayed(lambda *args, **named: (args, named))($call, $atom, b=$call, a=$value)
    delayed(<<[$call, $call]|{'a': $call, 'b': ($atom, $call)}|Pair($call, 1)|Box($call)>>)
    delayed(scribble)(delayed(own)($call, $line))
    delayed(scribble)(delayed(twice)(delayed(own)($call, $line)))
    delayed(twice, nout=2)($call)[<<0|1>>]
    delayed(<<read|read|read|fail>>)($call, <<|||$error>>)
    $call.persist()
    """),
)

# Too slow for every path, so not one of the ``FAMILIES``.
WIDE = Family(
    _lines("""
    fanned(lambda: <<$value|$table|twice($ndarray)>>)
    fanned(lambda: $ndarray, np.s_[..., $slice])
    annotated(lambda: fanned(lambda: $ndarray), retries=1)
    """),
    ["$call<<|.persist()>>"],
)

_CONVERSIONS = _lines("""
    delayed(read)(<<$array|$array.to_delayed().ravel().tolist()>>)
    delayed(read)(<<$frame|$frame.to_delayed()>>)
    delayed(read)(<<$bag|$bag.to_delayed()>>)
    da.from_delayed(delayed(lambda _: numbers((40, 40), $seed).T)($call), (40, 40), float)
    $frame[['x', 'k']].to_dask_array(lengths=<<True|None>>)
    dd.from_dask_array($array)
    $frame[['k', 'x']].to_bag()
    $bag.map(lambda n: {'k': 1, 'x': 0.5}).to_dataframe({'k': int, 'x': float})
    $labelled.data
    xr.DataArray($array, dims=['time', 'lat']<<|, name='t'>>)
""")

FAMILIES = {"array": ARRAYS, "dataframe": FRAMES, "xarray": XARRAY, "bag": BAGS, "delayed": CALLS}
FAMILIES["mixed"] = Family(
    [line for family in FAMILIES.values() for line in family.sources[:2]],
    [line for family in FAMILIES.values() for line in family.steps] + _CONVERSIONS * 4,
)
