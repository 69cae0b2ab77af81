"""The exceptions of this package."""


class MorrowError(Exception):
    """The base of every exception of this package."""


class FormatError(MorrowError, ValueError):
    """A file, a message or an argument is malformed."""


class ProofError(MorrowError):
    """A well-formed receipt or block does not prove what it claims."""


class UnavailableError(MorrowError):
    """No validator serves the requested block."""


class UnknownKeyError(ProofError):
    """A certificate is of a later epoch, whose group key the genesis file may lack."""


class StoppedError(MorrowError):
    """Blocks that verify under this genesis file may not be in the log. It needs replacing."""


class GenerationEndedError(StoppedError):
    """A quorum of admins has withdrawn the blocks above `kept_height`.

    That is `None` if only the nodes' reports show the generation, which proves no withdrawal.
    """

    def __init__(self, kept_height: int | None, next_generation: bytes) -> None:
        super().__init__(kept_height, next_generation)
        self.kept_height = kept_height
        self.next_generation = next_generation

    def __str__(self) -> str:
        if self.kept_height is None:
            return (
                "the nodes report that the generation ended, and that generation "
                f"{self.next_generation.hex()} follows, but the admins that this reader knows have "
                "not signed that. Reverse nothing until the network's admins confirm that id. "
                "Then run `morrow genesis update --accept-generation ID`, and start again"
            )
        return (
            f"the generation ended at height {self.kept_height}: the network's admins have "
            f"withdrawn every later block, and started generation {self.next_generation.hex()}. "
            "Confirm that id with them, run `morrow genesis update --accept-generation ID`, "
            "and start again"
        )
