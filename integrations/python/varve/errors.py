"""The exceptions of the client."""

from collections.abc import Mapping


class VarveError(Exception):
    """A request did not return a result."""


class UnavailableError(VarveError):
    """No endpoint gave a final response in time. A change may still be applied."""


class ApiError(VarveError):
    """The final response of the cluster was an error. field names the invalid field, if any."""

    def __init__(self, message: str, code: str, field: str | None = None) -> None:
        super().__init__(message, code, field)
        self.message = message
        self.code = code
        self.field = field

    def __str__(self) -> str:
        return f"{self.message} (code={self.code})"


class NotFoundError(ApiError):
    """The code is not_found."""


class AlreadyExistsError(ApiError):
    """The code is already_exists."""


class FailedPreconditionError(ApiError):
    """The code is failed_precondition."""


_ERROR_CLASSES = {"not_found": NotFoundError, "already_exists": AlreadyExistsError,
                  "failed_precondition": FailedPreconditionError}


def parse_error(document: Mapping[str, str]) -> ApiError:
    """Converts the body of an error response, or a failed operation."""
    code = document.get("code", "unknown")
    return _ERROR_CLASSES.get(code, ApiError)(document.get("error", str(document)), code,
                                              document.get("field"))
