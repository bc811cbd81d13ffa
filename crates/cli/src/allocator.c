// Exports an option for which `libmimalloc-sys` has no constant.
#include <mimalloc.h>

const mi_option_t QUORUMPAY_PURGE_DELAY_OPTION = mi_option_purge_delay;
