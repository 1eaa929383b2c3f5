#include "base/checksum.h"

#include <highwayhash/c_bindings.h>

#include <bit>

namespace varve {

uint64_t compute_keyed_checksum(ChecksumKey key, ByteSpan bytes, uint64_t preceding_checksum) {
  // The two halves of the state mix only in the finalization, so every lane needs a secret.
  const auto secret = static_cast<uint64_t>(key);
  alignas(32) const HHKey lanes{
      secret ^ preceding_checksum, std::rotl(secret, 16) * 0x9e3779b97f4a7c15,
      std::rotl(secret, 32) * 0xbf58476d1ce4e5b9, std::rotl(secret, 48) * 0x94d049bb133111eb};
  return HighwayHash64(lanes, reinterpret_cast<const char*>(bytes.data()), bytes.size());
}

}  // namespace varve
