#!/usr/bin/env bash
# Prints the flags for a race detector that does not crash on a simulated clock:
#   go test $(test/whole/race.sh) ./internal/node
set -euo pipefail
# shellcheck source=test/whole/overlay.sh
source "$(dirname "$0")/overlay.sh"
edit_bubble_timers
echo "-race $(overlay race)"
