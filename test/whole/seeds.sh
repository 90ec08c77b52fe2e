#!/usr/bin/env bash
# Runs many seeds of the simulation, with slow disks, on all cores.
#   seeds.sh FIRST COUNT [PATTERN [FLAG...]]    PATTERN names the tests, and the flags go to `go test`
# Each seed that fails prints where its logs are, and a command to replay it.
set -euo pipefail
cd "$(dirname "$0")"
read -ra build <<<"$(./slowdisks.sh)"
exec go test "${build[@]}" -count 1 -timeout 0 -seed "${1:?the first seed}" -seeds "${2:?how many seeds}" -run "${3:-Faults$}" "${@:4}"
