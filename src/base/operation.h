#pragma once

#include <cstdint>

namespace varve {

// The kind of change that one sequence number represents. The values are persistent.
enum class Operation : uint8_t { write = 1, trim = 2, write_zeroes = 3, restore = 4, resize = 5 };

constexpr bool is_zeroing(Operation operation) {
  return operation == Operation::trim || operation == Operation::write_zeroes;
}

}  // namespace varve
