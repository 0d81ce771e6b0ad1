PYTHON ?= python3
BIN := .venv/bin
PIP_INSTALL := $(BIN)/pip install --quiet --disable-pip-version-check --constraint constraints.txt
TEST_WORKERS ?= $(shell nproc)
# A slow test needs a little less than one core on average, and more in bursts: journal/ci.md.
SLOW_TEST_WORKERS ?= $(shell echo $$(( $$(nproc) > 2 ? $$(nproc) - 2 : 1 )))
# The command that starts a worker. .ci/run replaces it to isolate the workers.
TEST_PYTHON ?= $(BIN)/python
# Unlike PYTEST_ADDOPTS, these do not reach a pytest that a test starts.
TEST_OPTIONS ?=
# Each worker takes one test at a time, in the order of tests/durations.tsv.
run_pytest = $(BIN)/pytest --tx '$(1)*popen//python=$(TEST_PYTHON)' --dist load --maxschedchunk 1 \
	$(TEST_OPTIONS)
# Without cached bytecode, each worker compiles all tests.
unexport PYTHONDONTWRITEBYTECODE

.PHONY: install run test test-slow test-durations lint

install: .venv/compiled

run: install
	$(BIN)/stamphunt run

test: .venv/installed-dev .venv/compiled
	$(call run_pytest,$(TEST_WORKERS)) -m 'not slow'

test-slow: .venv/installed-dev .venv/compiled
	$(call run_pytest,$(SLOW_TEST_WORKERS)) -m slow --wait-for-processors

# Run it as root on an idle machine, so that no test skips.
test-durations: .venv/installed-dev .venv/compiled
	rm -f .venv/durations.tsv
	$(call run_pytest,$(SLOW_TEST_WORKERS)) --record-durations .venv/durations.tsv
	sort --key 3 .venv/durations.tsv | grep -v '^0\.[0-4]' >tests/durations.tsv

lint: .venv/installed-dev
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

.venv/installed: pyproject.toml constraints.txt
	$(PYTHON) -m venv .venv
	$(PIP_INSTALL) --editable .
	touch $@

# Numba does not recompile a kernel when only a function that it calls has changed.
.venv/compiled: .venv/installed $(shell find src -name '*.py')
	find src -name '*.nb[ci]' -delete
	$(BIN)/python -m compileall -q src
	$(BIN)/python -m stamphunt.cli.warmup
	touch $@

.venv/installed-dev: .venv/installed
	$(PIP_INSTALL) --editable '.[dev]'
	touch $@
