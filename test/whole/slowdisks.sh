#!/usr/bin/env bash
# Prints the flags with which simulated disks can be slow or frozen:
#   go test $(test/whole/slowdisks.sh) ./test/whole
# They overlay one table of Go's runtime, so that the clock goes on while a goroutine waits for a mutex.
set -euo pipefail
# shellcheck source=test/whole/overlay.sh
source "$(dirname "$0")/overlay.sh"
edit runtime2.go '/^var isIdleInSynctest = /a\
waitReasonSyncMutexLock: true, waitReasonSyncRWMutexLock: true, waitReasonSyncRWMutexRLock: true,'
edit_bubble_timers
echo "-tags=slowdisks $(overlay slowdisks)"
