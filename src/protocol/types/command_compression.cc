#include "protocol/types/command_compression.h"

#define ZSTD_STATIC_LINKING_ONLY  // For ZSTD_c_literalCompressionMode.
#include <zstd.h>

#include <memory>

#include "base/assert.h"

namespace cidrel {

// Level 1 with a hash table that stays in the first-level cache, and longer steps between match
// attempts. An urgent frame also skips the entropy coding of literals.
void compress_commands(ByteView input, Bytes& frame, bool is_urgent) {
  thread_local const std::shared_ptr<ZSTD_CCtx> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, 1);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_hashLog, 10);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_minMatch, 7);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_targetLength, is_urgent ? 17 : 3);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_literalCompressionMode,
                         is_urgent ? ZSTD_ps_disable : ZSTD_ps_enable);
  frame.resize(ZSTD_compressBound(input.size()));
  const size_t size =
      ZSTD_compress2(context.get(), frame.data(), frame.size(), input.data(), input.size());
  CIDREL_ASSERT(ZSTD_isError(size) == 0, "{}", ZSTD_getErrorName(size));
  frame.resize(size);
}

bool decompress_commands(ByteView frame, Bytes& output) {
  thread_local const std::shared_ptr<ZSTD_DCtx> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
  return ZSTD_decompressDCtx(context.get(), output.data(), output.size(), frame.data(),
                             frame.size()) == output.size();
}

}  // namespace cidrel
