"""What an own module does to a library reaches its tasks, or they raise and name the line.

Each program is a module ``h``, and what its script does before a task calls ``h.get``. In a module
that is to be refused, the line that ends in ``#!`` is the one to be named.
"""
# ruff: noqa: E501

import subprocess

import pytest

from tests.support.shell import start_script
from tidegraph import LocalCluster

pytestmark = pytest.mark.slow

SCRIPT = """
import h  # before Tidegraph, which cannot watch it
import sys, dask, tidegraph, bystander
with tidegraph.Client(sys.argv[1], progress=False):
    {}
    assert dask.delayed(bystander.get)().compute() == "untouched"
    call = dask.delayed(h.get)()
    try:
        found = call.compute()
    except tidegraph.TaskError as error:
        sys.exit(print("raised", error))
    serial = call.compute(scheduler="sync")
    print("right" if found == serial else ("wrong", found, serial))
"""
M, ADD = "import mimetypes\n", "mimetypes.add_type('x/y', '.zq')"
GUESS = "return mimetypes.guess_type('a.zq')"
GET = f"\ndef get(): {GUESS}"
WEEK = "\ndef get(): return __import__('calendar').weekheader(2)"
CODEC = """import numcodecs, numcodecs.abc
class Flip(numcodecs.abc.Codec):
 codec_id = 'zlib'
 def encode(self, b): return bytes(b)[::-1]
 def decode(self, b, out=None): return bytes(b)[::-1]
def get(): return numcodecs.get_codec({'id': 'zlib'}).encode(b'ab')
"""
FLAG = f"{M}_done = False\ndef get():\n global _done\n if not _done:\n  {ADD} #!\n  _done = True\n {GUESS}"
CACHED = f"{M}import functools\n@functools.cache\ndef ready():\n {ADD} #!\ndef get():\n ready()\n {GUESS}"
LIMIT = "import netCDF4\ndef get(): return netCDF4.get_chunk_cache()\n"

REFUSED = {
    "a call": f"{M}{ADD} #!{GET}",
    "an imported function": f"{M}from mimetypes import add_type as a\na('x/y', '.zq') #!{GET}",
    "a star": f"from calendar import *\nsetfirstweekday(6) #!{WEEK}",
    "a kept result": f"{M}_ = {ADD} #!{GET}",
    "a loop": f"{M}for x in ('.zq', '.zr'):\n mimetypes.add_type('x/y', x) #!{GET}",
    "a comprehension": f"{M}[mimetypes.add_type('x/y', x) for x in ('.zq',)] #!{GET}",
    "a branch": f"{M}import sys\nif sys.platform == 'linux':\n {ADD} #!{GET}",
    "a try": f"try:\n import mimetypes\n {ADD} #!\nexcept ImportError: pass{GET}",
    "a class's body": f"{M}class C:\n {ADD} #!{GET}",
    "a function": f"{M}def a():\n {ADD} #!\ndef b(): return a()\nX = b(){GET}",
    "a constructor": f"{M}class C:\n def __init__(s): s.go()\n def go(s):\n  {ADD} #!\nX = C(){GET}",
    "a local import": f"def a():\n import calendar as c\n c.setfirstweekday(6) #!\na(){WEEK}",
    "a local variable": f"{M}def a():\n m = mimetypes\n f = m.add_type\n f('x/y', '.zq') #!\na(){GET}",
    "an argument": f"import calendar\ndef a(c):\n c.setfirstweekday(6) #!\na(calendar){WEEK}",
    "a returned module": f"def a(): return __import__('calendar')\na().setfirstweekday(6) #!{WEEK}",
    "a lambda": f"{M}a = lambda: {ADD} #!\na(){GET}",
    "a call that gives the old value": "import gettext\nOLD = gettext.textdomain('lab') #!\n"
    "def get(): return gettext.textdomain()",
    "a function of several lines": f'{M}def a(\n x,\n) -> None:  # a: b\n """Its text.\n\ndef b():\n'
    f' """\n y = [\n1]\n {ADD} #!\na(1){GET}',
    "a partial": f"import calendar, functools\nf = functools.partial(calendar.setfirstweekday, 6)\nf() #!{WEEK}",
    "a map": f"import calendar\nlist(map(calendar.setfirstweekday, [6])) #!{WEEK}",
    "a library's table": "import html.entities as e, html\ndef a():\n t = e.html5\n t['zq;'] = 'x' #!\n"
    "a()\ndef get(): return html.unescape('&zq;')",
    "a table's method": f"{M}mimetypes.types_map.update({{'.zq': 'x/y'}}) #!{GET}",
    "what a getter hands out": "import sysconfig\ndef a():\n v = sysconfig.get_config_vars()\n"
    " v['ZQ'] = 1 #!\na()\ndef get(): return sysconfig.get_config_var('ZQ')",
    "a patch": "import statistics\nstatistics.mean = lambda x: 7 #!\ndef get(): return statistics.mean([1])",
    "a patch by name": "import statistics as s\nfor x in ['mean']:\n setattr(s, x, len) #!\n"
    "def get(): return s.mean([5])",
    "a patched class": "import xarray as xr\nxr.DataArray.item = lambda x: 7 #!\n"
    "def get(): return xr.DataArray(1).item()",
    "a mock": "import statistics, unittest.mock as m\nm.patch('statistics.mean', len).start() #!\n"
    "def get(): return statistics.mean([5])",
    "a constant": "from PIL import Image\nImage.MAX_IMAGE_PIXELS = None #!\n"
    "def get(): return Image.MAX_IMAGE_PIXELS",
    "a thread's own switch": "import iris as i\ni.LOAD_POLICY.repeat_until_unchanged = 0 #!\n"
    "def get(): return i.LOAD_POLICY.repeat_until_unchanged",
    "a codec": f"{CODEC}numcodecs.register_codec(Flip) #!",
    "a decorator": "import dask.sizeof as d\nclass T: pass\n@d.sizeof.register(T) #!\n"
    "def _(x): return 7\ndef get(): return d.sizeof(T())",
    "an own decorator's argument": f"{M}def a(x):\n def b(f):\n  {ADD} #!\n return b\n@a(1)\ndef c(): pass{GET}",
    "a kept context": "import joblib\nC = joblib.parallel_config(n_jobs=3) #!\n"
    "def get(): return joblib.effective_n_jobs(None)",
    "an abstract class": "import numbers, uuid\nnumbers.Number.register(uuid.UUID) #!\n"
    "def get(): return issubclass(uuid.UUID, numbers.Number)",
    "a table of YAML's": "import yaml\nyaml.SafeLoader.bool_values['ja'] = True #!\n"
    "def get(): return len(yaml.SafeLoader.bool_values)",
    "a colormap": "import matplotlib as m\nm.colormaps.register(m.colormaps['gray'], name='lab') #!\n"
    "def get(): return 'lab' in m.colormaps",
    "a named color": "import matplotlib.colors as c\nc.get_named_colors_mapping()['red'] = 'b' #!\n"
    "def get(): return c.to_hex('red')",
    "an object that stays in force": "import joblib\njoblib.parallel_config(n_jobs=3) #!\n"
    "def get(): return joblib.effective_n_jobs(None)",
    "a context that is never left": "import rasterio\nE = rasterio.Env(ZQ='1')\nE.__enter__() #!\n"
    "def get(): return rasterio.env.hasenv()",
    "a stack that is never left": "import contextlib, rasterio\nS = contextlib.ExitStack()\n"
    "S.enter_context(rasterio.Env(ZQ='1')) #!\ndef get(): return rasterio.env.hasenv()",
    "pint's contexts": "import pint\nu = pint.get_application_registry()\nu.enable_contexts('sp') #!\n"
    "def get(): return pint.Quantity(1, 'm').is_compatible_with('Hz')",
    "compiled state": f"{LIMIT}netCDF4.set_chunk_cache(1234) #!",
    "compiled state, with its old value": "import locale\nOLD = locale.setlocale(locale.LC_TIME, 'C.UTF-8') #!\n"
    "def get(): return locale.setlocale(locale.LC_TIME)",
    "a compiled object": "import h5py\nh5py.get_config().track_order = True #!\n"
    "def get(): return h5py.get_config().track_order",
    # The script's own call has raised a flag or filled a cache, and that travels.
    "a flag": (FLAG, "h.get()"),
    "a flag, after a first graph": (FLAG, "dask.delayed(h.get)().compute(); h.get()"),
    "a flag that falls": (
        f"{M}_due = 1\ndef get():\n global _due\n if _due:\n  {ADD} #!\n  _due = 0\n {GUESS}",
        "h.get()",
    ),
    "an early return": (
        f"{M}SEEN = set()\ndef a(x):\n if x in SEEN: return\n SEEN.add(x)\n {ADD} #!\ndef get():\n a(1)\n {GUESS}",
        "h.get()",
    ),
    "a function's attribute": (
        f"{M}def get():\n if not hasattr(get, 'done'):\n  {ADD} #!\n  get.done = 'yes'\n {GUESS}",
        "h.get()",
    ),
    "an object's attribute": (
        f"{M}class C:\n up = None\n def go(s):\n  if s.up is None: s.up = s.a()\n  {GUESS}\n"
        f" def a(s):\n  {ADD} #!\n  return 1\nX = C()\ndef get(): return X.go()",
        "h.get()",
    ),
    "a missing key": (
        f"{M}D = {{}}\ndef get():\n try: D['a']\n except KeyError:\n  {ADD} #!\n  D['a'] = 1\n {GUESS}",
        "h.get()",
    ),
    "a variable as a flag": (
        f"{M}import os\ndef get():\n if not os.getenv('UP'):\n  {ADD} #!\n  os.environ['UP'] = '1'\n {GUESS}",
        "h.get()",
    ),
    "an own decorator": (
        f"{M}def once(f):\n done = []\n def g():\n  if not done: done.append(f())\n return g\n"
        f"@once\ndef a():\n {ADD} #!\ndef get():\n a()\n {GUESS}",
        "h.get()",
    ),
    "a closure's flag": (
        f"{M}def make():\n done = False\n def get():\n  nonlocal done\n  if not done:\n"
        f"   {ADD} #!\n  done = True\n  {GUESS}\n return get\nget = make()",
        "h.get()",
    ),
    "a library in an attribute": (
        "import calendar\nclass C:\n def __init__(s):\n  s.lib, s.up = calendar, False\n"
        f" def go(s):\n  if not s.up:\n   s.lib.setfirstweekday(6) #!\n  s.up = True\nX = C(){WEEK}",
        "h.X.go()",
    ),
    "a library that is imported after a first graph": (
        "import functools\n@functools.cache\ndef a():\n import wsgiref.util\n wsgiref.util.is_hop_by_hop = bool #!\n"
        "def get():\n a()\n return __import__('wsgiref').util.is_hop_by_hop('a')",
        "dask.delayed(h.get)().compute(); h.get()",
    ),
    "a cached getter": (CACHED, "h.get()"),
    "a cached getter, after a first graph": (CACHED, "dask.delayed(h.get)().compute(); h.get()"),
    "compiled state behind a flag": (
        f"{LIMIT}N = 0\ndef a():\n global N\n if N < 1:\n  netCDF4.set_chunk_cache(1234) #!\n N += 1",
        "h.a()",
    ),
    "a function for the script": (f"{M}def configure():\n {ADD} #!{GET}", "h.configure()"),
    "a hook that the flag defeats": (f"{FLAG}\ndef __tidegraph_setup__(): get()", "h.get()"),
    "a hook for something else": f"{M}{ADD} #!{GET}\ndef __tidegraph_setup__(): pass",
}

RIGHT = {
    "Iris' future": "import iris\niris.FUTURE.datum_support = True\n"
    "def get(): return iris.FUTURE.datum_support",
    "YAML's constructors": "import re, yaml\nfrom yaml.representer import SafeRepresenter as R\n"
    "class P: pass\ndef lab(loader, node): return K\nK = 1\nyaml.add_constructor('!lab', lab, yaml.SafeLoader)\n"
    "yaml.SafeLoader.add_implicit_resolver('!lab', re.compile('lab'), ['l'])\n"
    "R.add_representer(P, lambda d, x: d.represent_int(K))\nyaml.add_multi_representer(range, R.represent_list)\n"
    "def get(): return yaml.safe_load('[!lab a, lab]'), yaml.safe_dump(P()), yaml.dump(range(2))",
    "YAML's default dumper": "import yaml\nclass P: pass\nyaml.add_representer(P, lambda d, x: d.represent_int(1))\n"
    "def get(): return yaml.dump(P())",
    "progress bars": "import pandas\nfrom tqdm.auto import tqdm\ntqdm.pandas(disable=True)\n"
    "def get(): return pandas.Series([-1]).progress_apply(abs).tolist()",
    "loguru's sinks": "import sys\nfrom loguru import logger\nlogger.remove()\nlogger.level('LAB', 33)\n"
    "logger.add(sys.stderr, level='ERROR')\nlogger.add('log', level='LAB', format='{level} {message}', enqueue=True, rotation='1 MB')\n"
    "L = logger.bind(a=1)\ndef get():\n logger.info('a'), L.log('LAB', 'b'), logger.complete()\n return set(open('log'))",
    "the hook": f"{M}def __tidegraph_setup__(): {ADD}\n__tidegraph_setup__(){GET}",
    "the hook, by another name": f"{CODEC}def a(): numcodecs.register_codec(Flip)\na()\n__tidegraph_setup__ = a",
    "a hook that empties the cache": (
        f"{CACHED}\ndef __tidegraph_setup__(): ready.cache_clear(); ready()",
        "h.get()",
    ),
    "the comment": f"{M}{ADD}  # tidegraph: script only\ndef get(): return 1",
    "a registered library": "import calendar as c, tidegraph\ntidegraph.register_options('calendar', "
    f"lambda: {{'a': c.firstweekday()}}, lambda x: c.setfirstweekday(x['a']))\nc.setfirstweekday(6){WEEK}",
    "a flag that only tasks raise": FLAG,
    "a cache that only tasks fill": CACHED,
    "a set-up in every call": (f"{M}def get():\n {ADD}\n {GUESS}", "h.get()"),
    "a test of the library itself": (
        f"{M}def get():\n if not mimetypes.guess_type('a.zq')[0]: {ADD}\n {GUESS}",
        "h.get()",
    ),
    "a branch that is not taken": f"{M}import sys\nif sys.platform == 'win32': {ADD}{GET}",
    "the main block": f"{LIMIT}if __name__ == '__main__': netCDF4.set_chunk_cache(1234)",
    "a patch that is undone": "import statistics as s\nold, s.mean = s.mean, len\ns.mean = old\n"
    "def get(): return s.mean([5])",
    "the process": "import os, sys, warnings, atexit, gc, signal, site, time\nos.environ['A'] = 'b'\n"
    "os.environ.setdefault('C', 'd')\nos.makedirs('out', exist_ok=True)\nsys.path.insert(0, 'out')\n"
    "warnings.filterwarnings('ignore')\natexit.register(print, end='')\ngc.collect()\nos.umask(2)\n"
    "sys.stdout.flush()\ntime.tzset()\ndef get(): return os.environ['A'], os.environ['C']",
    "limits": "import csv, socket, sys\nsys.setrecursionlimit(5000)\ncsv.field_size_limit(10**7)\n"
    "socket.setdefaulttimeout(30)\n"
    "def get(): return sys.getrecursionlimit(), csv.field_size_limit(), socket.getdefaulttimeout()",
    "logging": "import logging, logging.config\nlogging.basicConfig(level='INFO')\nL = logging.getLogger('h')\n"
    "L.setLevel(10)\nL.addHandler(logging.NullHandler())\nL.propagate = False\nL.info('a')\n"
    "logging.getLogger('dask').setLevel(40)\nlogging.addLevelName(5, 'TRACE')\n"
    "def get(): return L.level, logging.getLevelName(5)",
    "logging's clock, and long numbers": "import logging, sys, time\nlogging.Formatter.converter = time.gmtime\n"
    "sys.set_int_max_str_digits(0)\ndef get(): return logging.Formatter.converter, len(str(10**5000))",
    "arrays and tables": "import numpy as np, pandas as pd, xarray as xr\nA = np.zeros((2, 2))\nA[0] = 1\n"
    "np.fill_diagonal(A, 3)\nA.flags.writeable = False\nnp.save('a', A)\nnp.seterr(all='ignore')\n"
    "T = pd.DataFrame(A)\nT['c'] = 1\nT.set_index('c', inplace=True)\nT.to_csv('t')\n"
    "pd.set_option('display.width', 9)\npd.options.display.max_rows = 3\nxr.set_options(keep_attrs=False)\n"
    "xr.Dataset({'k': ('x', [1, 2])}).to_netcdf('a.nc')\nD = xr.open_dataset('a.nc')\nD.attrs['a'] = 1\n"
    "def get(): return repr(T), int(D.k.sum()), xr.get_options()['keep_attrs'], np.geterr()",
    "seeds": "import random, numpy as np\nnp.random.seed(0)\nrandom.seed(0)\ndef get(): return np.random.rand()",
    "Matplotlib": "import matplotlib as m, matplotlib.pyplot as plt, seaborn as sns\nm.use('pdf')\n"
    "sns.set_theme()\nplt.style.use('ggplot')\nplt.rcParams['font.size'] = 7\nplt.ioff()\n"
    "m.rcParams.update({'figure.dpi': 50})\nplt.rc('lines', linewidth=4)\nF, A = plt.subplots()\n"
    "A.set_title('a')\nplt.close(F)\ndef get(): return m.get_backend(), dict(m.rcParams.find_all('size|dpi|width'))",
    "options": "import dask, flox, sklearn, zarr\nfrom sklearn import set_config\nset_config(assume_finite=True)\n"
    "zarr.config.set({'array.order': 'F'})\ndask.config.set(lab=1)\n"
    "flox.set_options(rechunk_blockwise_num_chunks_threshold=1)\n"
    "def get(): return sklearn.get_config(), zarr.config.get('array.order'), dask.config.get('lab')",
    "decimal": "import decimal as d\nd.getcontext().prec = 3\ndef get(): return d.Decimal(1) / 3",
    "pint": "import pint\nu = pint.UnitRegistry()\nu.define('lab = 3 m')\npint.set_application_registry(u)\n"
    "pint.get_application_registry().define('two = 2 m')\n"
    "def get(): return pint.Quantity(1, 'lab').to('two').m",
    "accessors": "import pandas as pd, xarray as xr\n@xr.register_dataarray_accessor('lab')\n"
    "@pd.api.extensions.register_series_accessor('lab')\nclass A:\n def __init__(s, x): s.n = x.size\n"
    "def get(): return xr.DataArray([1]).lab.n, pd.Series([1]).lab.n",
    "numba": "import numba\nnumba.set_num_threads(1)\n@numba.njit\ndef a(x): return x + 1\nb = numba.njit(lambda: 1)\n"
    "a(1)\ndef get(): return a(b())",
    "definitions": "import attrs, click, dataclasses, functools, pydantic, toolz\n@attrs.define\nclass A: x: int = 1\n"
    "@dataclasses.dataclass\nclass D: x: int = 2\nclass M(pydantic.BaseModel):\n x: int = 3\n"
    " @pydantic.field_validator('x')\n def v(cls, x): return x\nM.model_rebuild()\n@toolz.curry\ndef c(x, y): return x\n"
    "@functools.singledispatch\ndef f(x): return 0\n@f.register\ndef _(x: int): return 4\n"
    "@click.command()\n@click.option('--a')\ndef main(a): pass\ndef get(): return A().x, D().x, M().x, f(1), c(5)(6)",
    "own objects": "import argparse, collections, requests, sqlite3, threading\nfrom sklearn.linear_model import Ridge\n"
    "P = argparse.ArgumentParser()\nP.add_argument('--a')\nS = requests.Session()\nS.headers.update(a='b')\n"
    "R = Ridge()\nR.set_params(alpha=2)\nR.fit([[0], [1]], [0, 1])\nB = sqlite3.connect(':memory:')\n"
    "B.execute('create table t(x)')\nB.commit()\nT = threading.Thread(target=int)\nT.start()\nT.join()\ndel T\n"
    "def get(): return S.headers['a'], R.coef_.tolist(), B.execute('select * from t').fetchall()",
    "files": "import joblib, json, netCDF4, h5py, scipy.io, yaml, fsspec, pyarrow as pa, pyarrow.parquet as q\n"
    "joblib.dump(1, 'a')\nscipy.io.savemat('b', {'a': 1})\nq.write_table(pa.table({'a': [1]}), 'c')\n"
    "with open('d', 'w') as f: yaml.dump(1, f); json.dump(1, f)\n"
    "with netCDF4.Dataset('e', 'w') as n: n.createDimension('x', 1); n.title = 'a'\n"
    "with h5py.File('f', 'w') as g: g['a'] = 1\nFS = fsspec.filesystem('file')\nFS.makedirs('g', exist_ok=True)\n"
    "def get(): return joblib.load('a')",
    "a getter that downloads": (
        "import functools, os, urllib.request\n@functools.cache\ndef a():\n"
        " urllib.request.urlretrieve('file://' + __file__, 'copy')\n return os.path.getsize('copy')\ndef get(): return a()",
        "h.get()",
    ),
    "a getter that changes its cube": (
        "import functools, iris, iris.cube, iris.coords, iris.util, iris.coord_categorisation as k\n"
        "@functools.cache\ndef a():\n c = iris.cube.Cube([1.0])\n"
        " c.add_dim_coord(iris.coords.DimCoord([0], 'time', units='days since 2000-1-1'), 0)\n"
        " k.add_month(c, 'time')\n iris.util.equalise_attributes([c])\n iris.save(c, 'c.nc')\n"
        " d = iris.load_cube('c.nc')\n d.units = 'K'\n return str(d.units)\ndef get(): return a()",
        "h.get()",
    ),
    "a fit": "import scipy.optimize as o, scipy.stats as s\ndef f(x): return x - 1\nX = o.brentq(f, 0, 2)\n"
    "N = s.norm(0, 1)\ndef get(): return X, N.cdf(0)",
}


# A library whose names say nothing, so only its state can tell.
LIBRARY = """__tidegraph_library__ = True
import contextvars, functools, threading, numpy as np
mode, lazy, TABLE, HOOKS, ARRAY = 1, None, {}, [], np.zeros(1)
LOCAL, VARIABLE = threading.local(), contextvars.ContextVar("v", default=0)
def swap(x):
    global mode
    old, mode = mode, x
    return old
def total(x):
    global lazy
    lazy = lazy or {"a": 1}
    return lazy["a"] + x
def remember(x): TABLE["a"] = x
def hook(f): HOOKS.append(f)
def table(): return TABLE
def far(x): a(x)
def a(x): b(x)
def b(x): c(x)
def c(x): d(x)
def d(x): remember(x)
def tune(x): ARRAY[0] = x
def local(x): LOCAL.x = x
def vary(x): VARIABLE.set(x)
@functools.cache
def shared(): return {}
class Plugin:
    every, scale = {}, 1
    def __init__(self, x): Plugin.every["a"] = x
    @classmethod
    def pick(cls, x): cls.scale = x
class Noted:
    def __init_subclass__(cls):
        Noted.last = cls
        HOOKS.append(cls)
        TABLE.setdefault("kinds", {})[cls.__name__] = cls, 1
class Unit:
    def __init_subclass__(cls, factor=1): far(factor)
class Aliased:
    def __init_subclass__(cls): TABLE.update({"kind": cls, "alias": "kind"})
class Counting(type):
    def __init__(cls, name, bases, body): cls.names.append(name)
class Counted(metaclass=Counting): names = []
class Numbered:
    count = 0
    def __init_subclass__(cls): Numbered.count += 1
class Sorted:
    kinds = {"readers": [], "writers": []}
    def __init_subclass__(cls): cls.kinds["readers"].append(cls); cls.scale = square(mode)
class Model:
    def publish(self): TABLE["a"] = self
class One:
    only = None
    def __new__(cls):
        cls.only = cls.only or super().__new__(cls)
        return cls.only
class Session:
    def __init__(self, **given): self.table = TABLE; merge(self.table, given)
def merge(into, given):
    for key, x in given.items(): into[key] = x
def switch(): return swap(2)
def limit(x):
    import netCDF4
    netCDF4.set_chunk_cache(x)
MEMO, COUNT, SIZE = {}, 0, None
def square(x):
    if x not in MEMO: merge(MEMO, {x: x * x})
    return MEMO[x]
def enrol(x): return TABLE.setdefault(x, [])
def number():
    global COUNT
    COUNT += 1
def size():
    global SIZE
    if SIZE is None: SIZE = len(__name__)
    return SIZE
def deep(n): return getattr(Model(), "publish"[:n])()
"""
L, END, SWAP = "import lab\n", "\ndef get(): return lab.mode", "lab.swap(2) #!"
REFUSED |= {
    line: f"{L}{line} #!{END}"
    for line in (
        *("lab.swap(2)", "X = lab.swap(2)", "X = lab.remember(2)", "assert lab.swap(2)"),
        *("lab.far(2)", "lab.tune(2)", "lab.local(2)", "lab.vary(2)", "lab.ARRAY[0] = 2"),
        *("lab.Plugin(2)", "X = lab.Plugin(2)", "lab.Plugin.pick(2)", "del lab.Plugin.scale"),
        *("lab.Model().publish()", "lab.One().x = 2", "lab.shared()['a'] = 2", "lab.mode += 1"),
        *("lab.table().update(a=2)", "X = lab.hook(lambda: 1)", "import os; os.putenv('A', 'b')"),
        *(
            "X = lab.Session(a=2)",
            "X = lab.switch()",
            "X = lab.number()",
            "X = lab.deep(40)",
            "X = lab.limit(1234)",
        ),
        "import numpy; x = numpy.ma.masked_print_option; x.enable(False)",
        "import numpy; numpy.ma.core.default_filler.update(f=1.0)",
        "import matplotlib.cm as c; c.hot.set_gamma(2)",
        "import pathlib as p; p.Path('c').write_text('import calendar as c; c.setfirstweekday(6)'); "
        "exec((p.Path(__file__).parent / 'c').read_text(), {})",
        "import glob; open('p' + '.txt', 'w').write('A = 1'); [exec(open(x).read(), {}) for x in glob.glob('?.txt')]",
        *("exec(')2(raf.bal'[::-1])", "exec(' = '.join(['lab.Plugin.scale', '2']))"),
    )
}
REFUSED |= {
    name: (f"{L}import contextlib, functools, threading\n{module}{END}", "h.f()")
    for name, module in {
        "an event": f"E = threading.Event()\ndef f():\n if not E.is_set():\n  {SWAP}\n  E.set()\n return 1",
        "a thread's flag": f"T = threading.local()\ndef f():\n if not vars(T):\n  {SWAP}\n  T.a = 1\n return 1",
        "or": f"D = None\ndef a():\n {SWAP}\n return 1\ndef f():\n global D\n D = D or a()\n return D",
        "a choice": f"D = {{}}\ndef a():\n {SWAP}\ndef f():\n return D or D.setdefault(1, a())",
        "a cache that is no decorator": f"def a():\n {SWAP}\n return 1\nf = functools.cache(a)",
        "a default": f"def f(done=[]):\n if not done:\n  {SWAP}\n  done.append(1)\n return 1",
        "a function that replaces itself": f"def f():\n global f\n {SWAP}\n f = int\n return 1",
        "a class's flag": f"class C:\n up = 0\n @classmethod\n def f(c):\n  if c.up: return 1\n  {SWAP}\n  c.up = 1\nf = C.f",
        "a cached property": f"class C:\n @functools.cached_property\n def p(s):\n  {SWAP}\n  return 1\nX = C()\ndef f(): return X.p",
        "a list to be done": "DUE = [2]\ndef f():\n while DUE:\n  lab.swap(DUE.pop()) #!\n return 1",
        "an own context": f"@contextlib.contextmanager\ndef c():\n {SWAP}\n yield\nwith c(): f = int",
        "a plain function for the script": f"def f():\n {SWAP}",
    }.items()
}
RIGHT |= {
    "a stack that is left": (
        "import contextlib, tempfile\nN = 0\ndef get():\n global N\n if not N:\n  N = 1\n"
        "  with contextlib.ExitStack() as s: s.enter_context(tempfile.TemporaryFile())\n return N\n"
        "with contextlib.ExitStack() as t: t.enter_context(tempfile.TemporaryFile())",
        "h.get()",
    ),
    "a function that nothing calls": "import tempfile\ndef a(x): tempfile.tempdir = x\ndef get(): return 1",
    "what a library fills by itself": f"{L}X = lab.total(1){END}",
    "its memos": f"{L}X = lab.square(2), lab.size(){END}",
    "a text that only works something out": f"{L}import numpy\nopen('c', 'w').write('A = 1')\nexec(open('c').read())\n"
    f"exec(' = '.join(['B', 'numpy.ones(lab.square(2))'])){END}",
    "a change that is undone": f"{L}old = lab.swap(2)\nlab.swap(old){END}",
    "a flag, for a library that the script uses": (FLAG, "h.mimetypes.guess_type('a')"),
}

# Tables that a class or a module owns, and that objects share.
H = "from pandas.tseries import holiday as H\n"
U, DAYS = "H.USFederalHolidayCalendar", "\ndef get(): return len(H.USFederalHolidayCalendar.rules)"
REFUSED |= {
    "a class's list, through an instance": f"{H}C = {U}()\nC.rules.pop(0) #!{DAYS}",
    "a class's list, added to in place": f"{H}def a():\n c = {U}()\n c.rules += c.rules[:1] #!\na(){DAYS}",
    "a class's list, through an heir": f"{H}class C({U}):\n def __init__(s):\n  s.rules.pop() #!\nC(){DAYS}",
    "a class's list, through a factory": f"{H}del H.get_calendar('USFederalHolidayCalendar').rules[0] #!{DAYS}",
    "a module's table, through an instance": f"{L}S = lab.Session()  # tidegraph: script only\nS.table['a'] = 2 #!{END}",
}
REFUSED |= {
    "a blocked import": "import sys\nfor x in ['wave']:\n sys.modules[x] = None #!\ndef get(): return 1",
    "a replaced module": "import sys, cmath\nsys.modules['wave'] = cmath #!\ndef get(): return 1",
    "a patch of numba": "import numba\nnumba.prange = reversed #!\ndef get(): return 1",
}
REFUSED |= {  # V181
    f"a class whose hook stores no class: {x}": f"{L}class C(lab.{x}): pass #!{END}"
    for x in ("Unit, factor=2", "Aliased", "Counted", "Numbered")
}
YAML = (
    "import yaml\nclass Site(yaml.YAMLObject):\n yaml_tag, yaml_loader = '!Site', yaml.SafeLoader\n"
)
RIGHT |= {
    "a class's list, read or replaced": f"{H}C = {U}()\nC.rules = C.rules[1:]\nC.rules.pop()\n"
    f"def get(): return len(C.rules), len({U}.rules)",
    "another name for an own module": "import sys\nsys.modules['old'] = sys.modules[__name__]\n"
    "def get(): return __import__('old').__name__",
    "a method that signals a process": (
        "import os, psutil, select\nclass Node:\n up = 1\n def stop(s):\n  if s.up:\n   s.up = 0\n"
        "   psutil.Process(os.getpid()).send_signal(0)\n   select.poll().register(1)\nN = Node()\ndef get(): return N.up",
        "h.psutil.pids(); h.N.stop()",
    ),
    "a class that YAML notes": f"{YAML}def get(): x = yaml.safe_load('!Site {{a: 1}}'); "
    "return type(x) is Site, yaml.dump(x), '!Site' in yaml.BaseLoader.yaml_constructors",
    "a class that pandas notes": f"{H}class Lab(H.AbstractHolidayCalendar): rules = []\n"
    "def get(): return type(H.get_calendar('Lab')) is Lab",
    "classes that a library notes": f"{L}def make(n): return type(n, (lab.Noted,), {{}})\nK = [make('A'), make('B')]\n"
    "def get(): return lab.Noted.last is K[1], lab.HOOKS[-2:] == K, lab.TABLE['kinds']['A'] == (K[0], 1)",
    "a class in a table that was empty, beside the script's": (
        f"{L}class C(lab.Sorted): pass\ndef get(): return C in C.kinds['readers'], C.scale",
        "D = type('D', (h.lab.Sorted,), {})",
    ),
    "a class whose hook is excused": f"{L}class C(lab.Counted): pass  # tidegraph: script only{END}",
    "a class of traitlets": "import traitlets as t\nclass C(t.HasTraits): pass\ndef get(): return C().trait_names()",
    "numba's settings": "import numba, numpy as np\nnumba.config.BOUNDSCHECK = 1\n@numba.njit\ndef at(a): return a[5]\n"
    "def get():\n try: return at(np.zeros(9)[:3])\n except IndexError: return 'missing'",
}


@pytest.fixture(scope="module")
def cluster():
    with LocalCluster(1, dashboard_address=None) as shared:
        yield shared


def run(folder, cluster, program):
    module, before = (program, "") if type(program) is str else program
    (folder / "h.py").write_text(module)
    (folder / "lab.py").write_text(LIBRARY)
    (folder / "bystander.py").write_text("def get(): return 'untouched'")
    source = SCRIPT.format(before)
    script = start_script(folder, source, cluster.cluster_file, cwd=folder, stderr=subprocess.PIPE)
    shown, errors = script.communicate()
    assert script.returncode == 0 and "tasks will not see" not in errors, errors
    return module.splitlines(), shown.strip()


@pytest.mark.parametrize("name", REFUSED)
def test_a_set_up_that_tasks_would_lack_raises_in_them(tmp_path, cluster, name):
    lines, shown = run(tmp_path, cluster, REFUSED[name])
    (number,) = [n for n, line in enumerate(lines, 1) if line.endswith("#!")]
    assert shown.startswith("raised") and f"h.py:{number}:" in shown, shown
    assert "__tidegraph_setup__" in shown


@pytest.mark.parametrize("name", RIGHT)
def test_an_ordinary_module_gives_the_serial_answer(tmp_path, cluster, name):
    assert run(tmp_path, cluster, RIGHT[name])[1] == "right"


@pytest.mark.parametrize(
    ("module", "other"),
    [
        (f"{M}import other{GET}", f"{M}{ADD}"),
        (f"{M}import other\nother.a(){GET}", f"{M}def a():\n {ADD}\n return 1"),
        (f"{M}from other import add\nadd('x/y', '.zq'){GET}", f"{M}add = mimetypes.add_type"),
    ],
)
def test_a_set_up_through_another_own_module_raises_too(tmp_path, cluster, module, other):
    (tmp_path / "other.py").write_text(other)
    assert "__tidegraph_setup__" in run(tmp_path, cluster, module)[1]


def test_a_function_is_not_suspected_for_another_modules_variable_of_its_name(tmp_path, cluster):
    (tmp_path / "other.py").write_text(f"{M}serve = []\ndef a():\n global serve\n serve = 1")
    module = "import other, tempfile\ndef serve():\n tempfile.tempdir = None\n return 1\n"
    module += "import cloudpickle, sys\ncloudpickle.register_pickle_by_value(sys.modules['other'])"
    assert (
        run(tmp_path, cluster, (f"{module}\ndef get(): return 1", "h.tempfile.gettempdir()"))[1]
        == "right"
    )


def test_a_packages_set_up_raises_in_tasks_of_its_modules(tmp_path, cluster):
    (tmp_path / "kit").mkdir()
    (tmp_path / "kit/__init__.py").write_text(f"{M}{ADD}")
    (tmp_path / "kit/part.py").write_text(f"{M}{GET}")
    assert "__init__.py:2:" in run(tmp_path, cluster, "from kit.part import get")[1]


@pytest.mark.parametrize("line", ["exec('lab.remember(2)')", "X = lab.far(2)", "X = lab.enrol(2)"])
def test_a_hidden_set_up_is_right_or_raises(tmp_path, cluster, line):
    shown = run(tmp_path, cluster, f"{L}{line}\ndef get(): return lab.TABLE")[1]
    assert shown == "right" or "__tidegraph_setup__" in shown, shown


@pytest.mark.parametrize("comment", ["", "  # tidegraph: script only"])
def test_any_call_of_an_unknown_library_with_compiled_code_raises(tmp_path, cluster, comment):
    library = "import ctypes\n__tidegraph_library__ = True\ndef roll(x): return ctypes.CDLL(None).srand(x)"
    (tmp_path / "dice.py").write_text(library)
    shown = run(tmp_path, cluster, f"import dice\nX = dice.roll(1){comment}\ndef get(): return 1")[
        1
    ]
    assert shown == "right" if comment else "h.py:2: `X = dice.roll(1)` may have set up" in shown
