#!/usr/bin/env bash
# Prints the flags with which simulated disks can be slow or frozen:
#   go test $(test/whole/slowdisks.sh) ./test/whole
# They overlay one table of Go's runtime, so that the clock goes on while a goroutine waits for a mutex.
# The Go installation is not changed, but the first such build compiles every package again.
set -euo pipefail
dir=${XDG_CACHE_HOME:-$HOME/.cache}/longshore-overlay/$(go env GOVERSION)
source=$(go env GOROOT)/src/runtime/runtime2.go
if ! grep -q '^var isIdleInSynctest = ' "$source"; then
  echo "$source has no isIdleInSynctest" >&2
  exit 1
fi
mkdir -p "$dir"
# save writes its input to a file at one moment, since another build may be reading that.
save() { cat >"$1.$$" && mv "$1.$$" "$1"; }
sed '/^var isIdleInSynctest = /a\
waitReasonSyncMutexLock: true, waitReasonSyncRWMutexLock: true, waitReasonSyncRWMutexRLock: true,' "$source" | save "$dir/runtime2.go"
printf '{"Replace": {"%s": "%s"}}\n' "$source" "$dir/runtime2.go" | save "$dir/overlay.json"
echo "-tags=slowdisks -overlay=$dir/overlay.json"
