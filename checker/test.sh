#!/usr/bin/env bash
# Usage: checker/test.sh build | test
#
# `build` installs and lints the checker. `test` checks a run of the executable QUORUMPAY_BINARY without
# pruning and one with it, and then tests the checker itself.
set -euo pipefail

cd "$(dirname "$0")"
if [[ ${1:?usage: checker/test.sh build | test} == build ]]; then
    ./install
    .venv/bin/ruff check
    .venv/bin/ruff format --check
    .venv/bin/mypy
else
    checker=(.venv/bin/python -m promise_checker --binary "$QUORUMPAY_BINARY" --seed 1 --duration 25)
    "${checker[@]}"
    "${checker[@]}" --pruning
    .venv/bin/pytest --quiet
fi
