// The only Android header that the generated bindings include.
#include <stdio.h>
#include <stdlib.h>

#define __android_log_print(priority, tag, ...) fprintf(stderr, __VA_ARGS__)
