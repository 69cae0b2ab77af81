"""The exceptions of this package."""


class MorrowError(Exception):
    """The base of every exception of this package."""


class FormatError(MorrowError, ValueError):
    """A file, a message or an argument is malformed."""


class ProofError(MorrowError):
    """A well-formed receipt or block does not prove what it claims."""


class UnavailableError(MorrowError):
    """No validator serves the requested block."""
