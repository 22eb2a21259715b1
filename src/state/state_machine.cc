#include "state/state_machine.h"

#include <link.h>

#include <algorithm>
#include <fstream>
#include <span>
#include <typeinfo>

#include "base/assert.h"
#include "base/hash.h"

namespace cidrel {
namespace {

// Covers the loadable segments without the ELF header, so `strip` does not change the result.
uint64_t compute_object_checksum(const dl_phdr_info& object, const char* path, uint64_t seed) {
  std::ifstream file(path, std::ios::binary);
  Bytes chunk(size_t{64} << 10, '\0');
  for (const ElfW(Phdr) & segment : std::span(object.dlpi_phdr, object.dlpi_phnum)) {
    if (segment.p_type != PT_LOAD) continue;
    const uint64_t end_offset = segment.p_offset + segment.p_filesz;
    uint64_t offset = std::max<uint64_t>(segment.p_offset, sizeof(ElfW(Ehdr)));
    for (file.seekg(static_cast<std::streamoff>(offset)); offset < end_offset;
         offset += chunk.size()) {
      const size_t size = std::min<uint64_t>(chunk.size(), end_offset - offset);
      file.read(chunk.data(), static_cast<std::streamsize>(size));
      CIDREL_ASSERT(file.good(), "cannot read {}, whose checksum identifies the program", path);
      seed = compute_checksum({chunk.data(), size}, seed);
    }
  }
  return seed;
}

bool contains_address(const dl_phdr_info& object, const void* address) {
  return std::ranges::any_of(
      std::span(object.dlpi_phdr, object.dlpi_phnum), [&](const ElfW(Phdr) & segment) {
        return segment.p_type == PT_LOAD &&
               reinterpret_cast<uintptr_t>(address) - (object.dlpi_addr + segment.p_vaddr) <
                   segment.p_memsz;
      });
}

// The executable comes first.
std::vector<dl_phdr_info> list_loaded_objects() {
  std::vector<dl_phdr_info> objects;
  dl_iterate_phdr(
      [](dl_phdr_info* object, size_t /*size*/, void* output) {
        static_cast<std::vector<dl_phdr_info>*>(output)->push_back(*object);
        return 0;
      },
      &objects);
  return objects;
}

}  // namespace

std::optional<uint64_t> StateMachine::compute_code_checksum() const {
  const std::type_info& type = typeid(*this);
  const std::vector<dl_phdr_info> objects = list_loaded_objects();
  uint64_t checksum =
      compute_object_checksum(objects.front(), "/proc/self/exe", compute_checksum(type.name()));
  for (const dl_phdr_info& library : std::span(objects).subspan(1)) {
    if (contains_address(library, &type))
      checksum = compute_object_checksum(library, library.dlpi_name, checksum);
  }
  return checksum;
}

}  // namespace cidrel
