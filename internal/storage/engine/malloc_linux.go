package engine

// With cgo, Pebble's block cache comes from malloc. By default glibc gives each thread an arena
// that keeps what was freed into it, and a reader that wanders among threads leaves a cache's
// worth in each. The limit has to be set before the runtime starts its threads.

/*
#include <malloc.h>

__attribute__((constructor)) static void limit_arenas(void) {
#ifdef M_ARENA_MAX
	mallopt(M_ARENA_MAX, 2);
#endif
}
*/
import "C"
