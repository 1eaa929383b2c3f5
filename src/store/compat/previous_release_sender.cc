#include "store/compat/previous_release_sender.h"

#include "base/safety_rule.h"
#include "store/protocol/stripe_protocol.h"

namespace varve::store {

bool relies_on_unpublished_copies(rpc::Method method, const StoreRequestHeader& header) {
  if ((header.flags & accepts_offset_flag) != 0 ||
      !is_rule_enforced("store.previous_release_awaits_publication")) {
    return false;
  }
  const bool is_fragment_put =
      method == put_fragment_method || method == put_unused_fragment_method;
  // A probe follows the fragments of a new stripe, and a request for publication follows the repair
  // of partitions. Nothing follows the handoff of a fragment.
  return is_fragment_put == (header.priority == Priority::repair);
}

}  // namespace varve::store
