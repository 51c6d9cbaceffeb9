package heap

// In a build with cgo, the store's cache is in C's heap. glibc gives each thread an arena, and what is freed in one serves
// no other. Goroutines move between threads, so the cache would come to take several times its size.
// The setting must precede Go's first threads, and so any Go code.

/*
#include <stdlib.h>
#ifdef __GLIBC__
#include <malloc.h>
__attribute__((constructor)) static void use_one_arena(void) { mallopt(M_ARENA_MAX, 1); }
#endif
*/
import "C"
