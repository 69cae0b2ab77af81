"""The typed fields that a memo can carry. docs/reference/formats.md specifies the bytes."""

from dataclasses import dataclass

from .errors import FormatError

MAGIC = b"\xffME1"
FIELDS_OFFSET = len(MAGIC) + 8
MAX_DEADLINE_MS = 2**48 - 1


@dataclass(frozen=True, slots=True, kw_only=True)
class Memo:
    """The contents of a memo. The sender signs them, and every member can read them."""

    expires_at_ms: int | None = None
    end_to_end_id: str | None = None
    sender_token: bytes | None = None
    receiver_token: bytes | None = None
    body: bytes = b""

    def __post_init__(self) -> None:
        if self.expires_at_ms is not None and not 1 <= self.expires_at_ms <= MAX_DEADLINE_MS:
            raise FormatError(
                f"expires_at_ms is {self.expires_at_ms}, expected 1 to {MAX_DEADLINE_MS}"
            )
        if any(character < " " or character == "\x7f" for character in self.end_to_end_id or ""):
            raise FormatError("end_to_end_id contains a control character")
        for name, value in self._encode_fields().items():
            if value is not None and not 1 <= len(value) <= 255:
                raise FormatError(f"{name} has {len(value)} bytes, expected 1 to 255")

    @classmethod
    def decode(cls, data: bytes) -> "Memo":
        """Reads `data`. Unless it is a well-formed envelope, it is the `body`."""
        if not data.startswith(MAGIC):
            return cls(body=data)
        fields, body = [], data[FIELDS_OFFSET:]
        for _ in range(3):
            if not body or len(body) <= body[0]:
                return cls(body=data)
            fields.append(body[1 : 1 + body[0]])
            body = body[1 + body[0] :]
        try:
            return cls(
                expires_at_ms=int.from_bytes(data[len(MAGIC) : FIELDS_OFFSET], "little") or None,
                end_to_end_id=fields[0].decode() or None,
                sender_token=fields[1] or None,
                receiver_token=fields[2] or None,
                body=body,
            )
        except (FormatError, UnicodeDecodeError):
            return cls(body=data)

    def encode(self) -> bytes:
        """Returns the bytes from which `decode` restores these fields."""
        if self == Memo.decode(self.body):
            return self.body
        fields = (value or b"" for value in self._encode_fields().values())
        prefix = MAGIC + (self.expires_at_ms or 0).to_bytes(8, "little")
        return prefix + b"".join(bytes([len(field)]) + field for field in fields) + self.body

    def _encode_fields(self) -> dict[str, bytes | None]:
        return {
            "end_to_end_id": None if self.end_to_end_id is None else self.end_to_end_id.encode(),
            "sender_token": self.sender_token,
            "receiver_token": self.receiver_token,
        }
