#pragma once

#include <optional>

#include "history/history_context.h"
#include "history/map_stack.h"
#include "store/client/object_writer.h"

namespace varve::history {

// keep copies the location hints of input layers, so that equal inputs yield equal pages. locate is
// for blocks that this node has recently put, and adds the hints that the store has for them.
enum class HintMode { keep, locate };

// Adds one layer with the visible extents of stack to writer, in bounded memory, and returns it
// unless it is empty. If is_bottom, no layer will lie below it, so it omits the zero extents.
// Every block of the result counts as unmeasured.
Task<Result<std::optional<LayerReference>>> write_layer(HistoryContext& context, MapStack stack,
                                                        bool is_bottom, store::ObjectWriter& writer,
                                                        HintMode hint_mode = HintMode::keep);

// Returns the state of stack as a checkpoint: its layers below one new layer for its overlay.
// It reads nothing from the store.
Task<Result<Checkpoint>> flush_overlay(HistoryContext& context, MapStack stack,
                                       store::ObjectWriter& writer,
                                       HintMode hint_mode = HintMode::keep);

}  // namespace varve::history
