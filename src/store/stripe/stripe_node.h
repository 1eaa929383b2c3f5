#pragma once

#include "store/stripe/fragment_service.h"
#include "store/stripe/locator_scrubber.h"
#include "store/stripe/scrub_gate.h"
#include "store/stripe/stripe_scrubber.h"
#include "store/stripe/unique_byte_estimator.h"

namespace varve::store {

// The parts of a store node that serve, repair and scrub fragments.
struct StripeNode {
  StripeNode(meta::NodeContext context, LocalStore& store, PlacementView& view,
             const StoreNodeOptions& options)
      : placement(view),
        peers(context, placement, options.peers),
        drop_lists(context, store, placement, peers),
        repairer(context, store, placement, peers, drop_lists, options),
        locator_drops(store, options.local_store),
        service(context, store, placement, drop_lists, repairer, locator_drops),
        scrubber(context, store, placement, peers, repairer),
        locator_scrubber(context, store, placement, peers),
        unique_bytes(store, placement) {}

  PlacementView& placement;
  StorePeers peers;
  DropLists drop_lists;
  StripeRepairer repairer;
  LocatorDropQueue locator_drops;
  FragmentService service;
  StripeScrubber scrubber;
  LocatorScrubber locator_scrubber;
  UniqueByteEstimator unique_bytes;
  ScrubGate scrub_gate;
};

}  // namespace varve::store
