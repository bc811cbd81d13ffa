#!/usr/bin/env bash
# Checks one short run, which also installs the tools, and then lints and tests the checker itself.
set -euo pipefail

"$(dirname "$0")/run" --seed 1 --duration 25
cd "$(dirname "$0")"
.venv/bin/ruff check
.venv/bin/ruff format --check
.venv/bin/mypy
.venv/bin/pytest --quiet
