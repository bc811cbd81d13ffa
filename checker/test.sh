#!/usr/bin/env bash
# Checks a run without pruning and one with it, which also install the tools, and then lints and tests the checker itself.
set -euo pipefail

"$(dirname "$0")/run" --seed 1 --duration 25
"$(dirname "$0")/run" --seed 1 --duration 25 --pruning
cd "$(dirname "$0")"
.venv/bin/ruff check
.venv/bin/ruff format --check
.venv/bin/mypy
.venv/bin/pytest --quiet
