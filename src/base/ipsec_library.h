#pragma once

#ifdef __x86_64__

#define NO_COMPAT_IMB_API_053  // Omits macros that collide with OpenSSL's names.
#include <intel-ipsec-mb.h>

#include <memory>

#include "base/check.h"

namespace varve {

using IpsecManager = std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)>;

// features is a mask of IMB_FEATURE_ bits.
inline bool has_processor_features(uint64_t features) {
  static const uint64_t available_features = imb_get_feature_flags();
  return (available_features & features) == features;
}

inline void select_widest_functions(IMB_MGR* manager) { init_mb_mgr_auto(manager, nullptr); }

// Returns libipsec-mb's functions for this processor, which must have IMB_CPUFLAGS_SSE.
inline IpsecManager create_ipsec_manager(
    void (*select_functions)(IMB_MGR*) = select_widest_functions) {
  IpsecManager manager(alloc_mb_mgr(0), free_mb_mgr);
  VARVE_CHECK(manager != nullptr, "cannot allocate the libipsec-mb job manager");
  select_functions(manager.get());
  VARVE_CHECK(manager->imb_errno == 0, "cannot initialize libipsec-mb: {}",
              imb_get_strerror(manager->imb_errno));
  return manager;
}

}  // namespace varve

#endif
