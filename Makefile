# Every target creates .venv with the packages that it needs.
PYTHON ?= python3
BIN := .venv/bin
# nproc honours the CPU affinity mask, which pytest-xdist's `auto` does not.
TEST_WORKER_COUNT ?= $(shell nproc | awk '{print ($$1 > 14 ? 14 : $$1)}')
# A cluster test takes up to 8 cores.
CLUSTER_WORKER_COUNT ?= $(shell nproc | awk '{print ($$1 < 8 ? 1 : int($$1 / 8))}')

EXTRAS_runtime :=
EXTRAS_test := [train,dev]
EXTRAS_all := [train,dev,benchmark]

.PHONY: install demo test test-slow test-exclusive lint examples test-package

install: .venv/installed-all

demo: .venv/installed-runtime
	$(BIN)/dpsplit demo

test: .venv/installed-test
	$(BIN)/pytest --numprocesses $(TEST_WORKER_COUNT) --dist worksteal -m "not cluster and not slow"

test-slow: .venv/installed-test
	$(BIN)/pytest --numprocesses $(TEST_WORKER_COUNT) --dist worksteal -m "slow and not cluster"
	$(BIN)/pytest --numprocesses $(CLUSTER_WORKER_COUNT) --dist worksteal -m "cluster and not exclusive"

# Needs 16 idle cores.
test-exclusive: .venv/installed-test
	$(BIN)/pytest -m exclusive tests/tools/simulation

lint: .venv/installed-test
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

examples: .venv/installed-test
	set -e; for example in examples/*.py; do echo "$$example"; $(BIN)/python "$$example"; done

# The last commit, installed as a user installs it: from a git URL, without PyTorch, and run outside the checkout.
test-package:
	set -e; directory=$$(mktemp -d); trap 'rm -rf "$$directory"' EXIT; cd "$$directory"; \
	$(PYTHON) -m venv venv; venv/bin/pip install --quiet "git+file://$(CURDIR)"; \
	venv/bin/python -c 'import importlib.util, sys; sys.exit(importlib.util.find_spec("torch") is not None)'; \
	venv/bin/dpsplit export-templates templates; diff -r templates "$(CURDIR)/deploy"; \
	venv/bin/dpsplit demo

$(BIN)/pip:
	$(PYTHON) -m venv .venv

.venv/installed-%: pyproject.toml constraints.txt | $(BIN)/pip
	$(BIN)/pip install --quiet --constraint constraints.txt --editable '.$(EXTRAS_$*)'
	touch $@
