# Every target sets up what it needs in .venv. Only python3 (3.11 or later) and make are required.

PYTHON ?= python3
VENV ?= .venv
BIN := $(VENV)/bin
PINS ?= -c constraints.txt
# uv prefers the newest of what is named first, and would take an older Dask for a newer cloudpickle.
FOREMOST := dask xarray zarr fsspec
# Tests start clusters of their own, so each test process is given about two cores.
JOBS ?= $(shell $(PYTHON) -c 'import os; print(min(12, max(2, len(os.sched_getaffinity(0)) // 2)))')
CORES ?= $(shell $(PYTHON) -c 'import os; print(len(os.sched_getaffinity(0)))')
STAGES ?= lint,quick
TRANSITIONS ?= 1000000000
EXAMPLES ?= 100
SEED ?= 0
MODELS ?= medium small
# What a release of another library is most likely to break: writers, hooks and compiling.
LIBRARY_TESTS := tests/rewrites tests/upgrade tests/compat/test_compat_writes.py \
	tests/faults/test_writers.py::test_without_a_fault_every_writer_gives_the_serial_answer \
	$(patsubst %,tests/graph/test_%.py,cached_copies graph_collections graph_layers graph_semantics library_hooks travelling_marks) \
	$(patsubst %,tests/client/test_%.py,building exchanges kept_marks library_releases named_caches safeguards single_files zarr_appends)

.PHONY: help demo test check lint format test-slow test-bugs test-dask test-prefect test-libraries test-oldest test-newest pins fuzz soak model-check mutants core-mutants driver-mutants scenarios chaos bench docs smoke clean

help: ## List these targets
	@grep -E '^[a-z-]+:.*## ' Makefile | sed -E 's/:.*## /\t/' | expand -t 14

demo: $(VENV)/.demo ## Compute a climatology on a local cluster, and kill a worker midway
	$(BIN)/python examples/demo.py

test: $(VENV)/.dev ## Style, types, import contracts and the quick tests (STAGES= for others)
	$(BIN)/python -m tests.runner --stages $(STAGES) $(ARGS)

check: $(VENV)/.dev $(VENV)/.docs $(VENV)/.demo ## What is most worth running before a merge
	$(BIN)/python -m tests.runner --stages lint,quick,docs,demo,smoke $(ARGS)

lint: $(VENV)/.dev ## Style, types and import contracts
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

format: $(VENV)/.dev ## Fix what ruff can fix
	$(BIN)/ruff check --fix-only .
	$(BIN)/ruff format .

test-slow: $(VENV)/.dev ## The tests that `make test` leaves out, except those of tests/bugs
	$(BIN)/python -m tests.runner --stages slow $(ARGS)

test-bugs: $(VENV)/.dev ## Show that each known bug is still open, or still fixed
	$(BIN)/python -m tests.runner --stages bugs $(ARGS)

test-dask: $(VENV)/.dev ## Run Dask's own array, bag and dataframe tests (ARGS=--quick for a part)
	$(BIN)/python -m tests.compat.dask_suites $(ARGS)

test-prefect: | $(BIN)/uv ## Run flows under the newest Prefect, in an environment of its own
	$(BIN)/uv venv --quiet --clear --python $(BIN)/python .venv-prefect
	$(BIN)/uv pip install --quiet --python .venv-prefect/bin/python -e . 'prefect>=3.4' pytest pytest-timeout
	PREFECT_HOME=.venv-prefect/home DO_NOT_TRACK=1 PREFECT_SERVER_ANALYTICS_ENABLED=false \
		.venv-prefect/bin/pytest -q --noconftest tests/compat/prefect_flows.py $(ARGS)

test-libraries: $(VENV)/.dev
	$(BIN)/pytest -q -n $(JOBS) -m 'not slow' $(LIBRARY_TESTS) $(ARGS)

test-oldest: ## Test writers, hooks and compiling on Python 3.11, with its older libraries
	python=$$(bash .ci/python 3.11) && $(MAKE) test-libraries PYTHON=$$python VENV=.venv-3.11
	.venv-3.11/bin/pytest -q tests/bugs/test_scripts.py -k 'J6- or revoke_as_root_ or task_still_runs_unconfined_' # they need the system's Python

test-newest: ## The same on the newest Python here, with whatever libraries are newest today
	rm -rf .venv-newest
	python=$$(bash .ci/python) && $(MAKE) test-libraries PYTHON=$$python VENV=.venv-newest PINS='$(FOREMOST)'

pins: | $(BIN)/uv ## Pin today's newest libraries in constraints.txt, for Python 3.13 and later
	newest=$$(printf '%s\n' $(FOREMOST) uv | $(BIN)/uv pip compile --quiet --no-header --no-annotate --python-version 3.13 --all-extras - pyproject.toml) && \
	sed -i '/>= "3.13"$$/d' constraints.txt && \
	echo "$$newest" | sed 's/$$/ ; python_version >= "3.13"/' >>constraints.txt

fuzz: $(VENV)/.dev ## Compare generated programs with their serial runs (SEED= and EXAMPLES= for others)
	FUZZ_EXAMPLES=$(EXAMPLES) FUZZ_SEED=$(SEED) $(BIN)/pytest -n $(JOBS) --timeout $$(( 600 + $(EXAMPLES) )) tests/fuzz $(ARGS)

soak: $(VENV)/.demo ## Simulate TRANSITIONS transitions of the production cores under faults
	$(BIN)/tidegraph simulate --transitions $(TRANSITIONS) --jobs $(CORES) $(ARGS)

model-check: $(VENV)/.dev ## Explore every order of events in small clusters (MODELS=large for more)
	$(BIN)/python -m tidegraph.sim.explore --jobs $(CORES) $(MODELS)

mutants: core-mutants driver-mutants ## Seed bugs into the cores and the drivers, and show that each is caught

core-mutants: $(VENV)/.dev
	$(BIN)/python tests/mutants/hunt.py --jobs $(CORES) $(ARGS)

driver-mutants: $(VENV)/.dev
	$(BIN)/python tests/mutants/hunt_drivers.py --jobs $(CORES) $(DRIVER_ARGS)

scenarios: $(VENV)/.demo ## Rewrite the transcripts in scenarios/, to be reviewed as a diff
	$(BIN)/python -m tidegraph.sim.scenario.script --rewrite scenarios/*.txt

chaos: $(VENV)/.dev ## Run clients against real processes under faults, and check the history
	$(BIN)/python -m chaos run $(or $(ARGS),--script-clients 1)

bench: $(VENV)/.bench ## Compare with Dask distributed and Ray
	$(BIN)/python -m benchmarks $(ARGS)

docs: $(VENV)/.docs ## Build the documentation in site/
	PATH="$(abspath $(BIN)):$$PATH" NO_MKDOCS_2_WARNING=1 mkdocs build --strict

smoke: ## Run a graph from a wheel, in a clean environment of each Python from 3.11 to 3.13
	bash .ci/smoke $(ARGS)

clean: ## Remove the environments and the caches
	rm -rf $(VENV) .venv-* build site src/*.egg-info .mypy_cache .pytest_cache .ruff_cache .import_linter_cache

$(BIN)/python:
	@$(PYTHON) -c 'import sys; sys.version_info >= (3, 11) or sys.exit("Python 3.11+ is needed")'
	$(PYTHON) -m venv $(VENV)

$(BIN)/uv: | $(BIN)/python
	$(BIN)/pip install --quiet --disable-pip-version-check -c constraints.txt uv

# One stamp for each extra in pyproject.toml.
$(VENV)/.demo $(VENV)/.dev $(VENV)/.docs $(VENV)/.bench: $(VENV)/.%: pyproject.toml constraints.txt | $(BIN)/uv
	$(BIN)/uv pip install --quiet --python $(BIN)/python --compile-bytecode $(PINS) -e '.[$*]'
	@touch $@
