package engine

// With cgo, Pebble's block cache comes from malloc. By default glibc gives each thread an arena
// that keeps what was freed into it, and a reader that wanders among threads leaves a cache's
// worth in each. The limit has to be set before the runtime starts its threads.
//
// glibc also learns to keep blocks of up to 32 MiB in its arenas, where those of large values leave holes.
// With fixed thresholds, each large block is mapped by itself and given back when it is freed.

/*
#include <malloc.h>

__attribute__((constructor)) static void limit_arenas(void) {
#ifdef M_ARENA_MAX
	mallopt(M_ARENA_MAX, 2);
	mallopt(M_MMAP_THRESHOLD, 1 << 20);
	mallopt(M_TRIM_THRESHOLD, 8 << 20);
#endif
}
*/
import "C"
