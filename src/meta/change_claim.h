#pragma once

#include "meta/transaction_runner.h"

namespace varve::meta {

using ChangeClaim = OperationGuard;

}  // namespace varve::meta
