#pragma once

#include "store/stripe/fragment_service.h"
#include "store/stripe/locator_scrubber.h"
#include "store/stripe/stripe_scrubber.h"
#include "store/stripe/unique_byte_estimator.h"

namespace varve::store {

// The parts of a store node that serve, repair and scrub fragments.
struct StripeNode {
  StripeNode(meta::NodeContext context, LocalStore& store, PlacementView& view,
             const StoreNodeOptions& options)
      : placement(view),
        peers(context, placement, options.peers),
        repairer(context, store, placement, peers, options),
        service(context, store, placement, repairer),
        scrubber(context, store, placement, peers, repairer),
        locator_scrubber(context, store, placement, peers),
        unique_bytes(store, placement) {}

  PlacementView& placement;
  StorePeers peers;
  StripeRepairer repairer;
  FragmentService service;
  StripeScrubber scrubber;
  LocatorScrubber locator_scrubber;
  UniqueByteEstimator unique_bytes;
};

}  // namespace varve::store
