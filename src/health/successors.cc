#include "health/successors.h"

#include <map>

#include "base/hash.h"

namespace varve::health {

// Rendezvous hashing.
std::vector<std::string> rank_successors(const std::string& failed_address,
                                         std::vector<std::string> nbd_addresses) {
  std::erase(nbd_addresses, failed_address);
  std::map<Hash, std::string> ranked_addresses;
  for (std::string& address : nbd_addresses) {
    const Hash rank = compute_hash(to_bytes(fmt::format("{} {}", failed_address, address)));
    ranked_addresses.emplace(rank, std::move(address));
  }
  nbd_addresses.clear();
  for (auto& [rank, address] : ranked_addresses) nbd_addresses.push_back(std::move(address));
  return nbd_addresses;
}

}  // namespace varve::health
