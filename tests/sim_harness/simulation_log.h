#pragma once

#include <spdlog/pattern_formatter.h>
#include <spdlog/spdlog.h>

#include "simulator/simulator.h"

namespace varve {

// Formats the virtual time and the host whose event loop is current.
class VirtualTimeFormatter final : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& /*message*/, const std::tm& /*time*/,
              spdlog::memory_buf_t& destination) override {
    simulator::Host& host =
        static_cast<simulator::SimulatedRuntime&>(Runtime::get_current()).get_host();
    fmt::format_to(std::back_inserter(destination), "{:.6f} {}",
                   std::chrono::duration<double>(host.get_simulator().get_time()).count(),
                   host.get_name());
  }
  std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<VirtualTimeFormatter>();
  }
};

// Afterwards, the process may log only while a Simulator exists.
inline void log_with_virtual_time(spdlog::level::level_enum level) {
  auto formatter = std::make_unique<spdlog::pattern_formatter>();
  formatter->add_flag<VirtualTimeFormatter>('*').set_pattern("%* %l: %v");
  spdlog::set_formatter(std::move(formatter));
  spdlog::set_level(level);
}

}  // namespace varve
