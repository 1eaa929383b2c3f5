"""A client of Varve's HTTP API."""

from varve.client import Client
from varve.errors import (AlreadyExistsError, ApiError, FailedPreconditionError, NotFoundError,
                          UnavailableError, VarveError)
from varve.project_client import ProjectClient

__all__ = ["AlreadyExistsError", "ApiError", "Client", "FailedPreconditionError", "NotFoundError",
           "ProjectClient", "UnavailableError", "VarveError"]
