//go:build slowdisks

package whole

// SlowDisks says whether this build has the flags of slowdisks.sh.
const SlowDisks = true
