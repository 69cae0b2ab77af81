"""The canonical binary encoding, and strict reading of JSON."""

import hashlib
import json
import os
import re
from collections.abc import Sequence
from pathlib import Path

from .errors import FormatError

FORMAT_VERSION = 1
MAX_TEXT_FILE_BYTES = 16 * 1024 * 1024
# As the optional fields of a `Record`, for an object of which the client needs only a part.
ANY_FIELDS = "*"

StrPath = str | os.PathLike[str]


def encode_integer(value: int, byte_count: int) -> bytes:
    return value.to_bytes(byte_count, "little")


def encode_text(text: str) -> bytes:
    data = text.encode()
    return encode_integer(len(data), 4) + data


def encode_list(items: Sequence[bytes]) -> bytes:
    return encode_integer(len(items), 4) + b"".join(items)


def encode_amount(amount: int) -> int | str:
    """Returns the JSON value. Many parsers would round a number above 2^53."""
    return str(amount) if amount > 2**53 else amount


def hash_value(domain: str, encoded: bytes) -> bytes:
    return hashlib.sha256(encode_text(domain) + encoded).digest()


def check_integer(name: str, value: object, bit_count: int) -> int:
    if not isinstance(value, int) or isinstance(value, bool) or not 0 <= value < 1 << bit_count:
        raise FormatError(f"{name} is {value!r}, expected an integer from 0 to 2^{bit_count} - 1")
    return value


def check_bytes(name: str, value: object, length: int | None = None) -> bytes:
    if not isinstance(value, bytes):
        raise FormatError(f"{name} has type {type(value).__name__}, expected bytes")
    if length is not None and len(value) != length:
        raise FormatError(f"{name} has {len(value)} bytes, expected {length}")
    return value


def decode_hex(name: str, text: object, length: int | None = None) -> bytes:
    """The error does not quote `text`, which can be a secret."""
    if not isinstance(text, str) or len(text) % 2 or not re.fullmatch("[0-9a-fA-F]*", text):
        raise FormatError(f"{name} is not a string of hexadecimal digit pairs")
    return check_bytes(name, bytes.fromhex(text), length)


def read_text_file(path: StrPath) -> str:
    with Path(path).open("rb") as file:
        data = file.read(MAX_TEXT_FILE_BYTES + 1)
    if len(data) > MAX_TEXT_FILE_BYTES:
        raise FormatError(f"{path} is larger than the limit of {MAX_TEXT_FILE_BYTES} bytes")
    try:
        return data.decode()
    except UnicodeDecodeError:
        raise FormatError(f"{path} is not UTF-8 text") from None


def _build_object(pairs: list[tuple[str, object]]) -> dict[str, object]:
    # With a repeated field, a person could read another value than the verified one.
    fields = dict(pairs)
    if len(fields) != len(pairs):
        raise FormatError("an object repeats a field")
    return fields


class Record:
    """A JSON object with exactly the expected fields."""

    def __init__(self, name: str, value: object, required: str, optional: str = "") -> None:
        """`required` and `optional` are field names, separated by spaces."""
        if not isinstance(value, dict):
            raise FormatError(f"{name} is not a JSON object")
        if missing := set(required.split()) - value.keys():
            raise FormatError(f"{name} lacks the fields {sorted(missing)}")
        unknown = value.keys() - set(required.split() + optional.split())
        if unknown and optional != ANY_FIELDS:
            raise FormatError(f"{name} has the unknown fields {sorted(unknown)}")
        self._name = name
        self._fields: dict[str, object] = value

    @classmethod
    def parse(
        cls,
        name: str,
        text: str,
        required: str,
        extension: str = "",
        optional: str = "",
        nested_extension: str = "",
    ) -> "Record":
        """Parses a file's top-level object, which also has `format_version`.

        A file has the field `extension` exactly if it is of the second version or later, and that
        object has `nested_extension` exactly if the file is of the third.
        """
        try:
            value = json.loads(text.removeprefix("\ufeff"), object_pairs_hook=_build_object)
        except (ValueError, RecursionError) as error:
            raise FormatError(f"{name} is not valid JSON: {error}") from None
        record = cls(name, value, f"format_version {required}", f"{extension} {optional}")
        expected = FORMAT_VERSION + record.has_field(extension)
        if nested_extension and record.has_field(extension):
            expected += record.get_record(extension, "", ANY_FIELDS).has_field(nested_extension)
        if (version := record.get_integer("format_version", 32)) != expected:
            raise FormatError(f"{name}.format_version is {version}, expected {expected}")
        return record

    def has_field(self, field: str) -> bool:
        return self._fields.get(field) is not None

    def get_integer(self, field: str, bit_count: int) -> int:
        return check_integer(f"{self._name}.{field}", self._fields[field], bit_count)

    def get_amount(self, field: str) -> int:
        """Reads a 64-bit integer from a number, or from the string of `encode_amount`."""
        value = self._fields[field]
        if isinstance(value, str) and re.fullmatch("[0-9]{1,20}", value):
            value = int(value) if encode_amount(int(value)) == value else value
        return check_integer(f"{self._name}.{field}", value, 64)

    def get_integer_list(self, field: str, bit_count: int) -> list[int]:
        return [check_integer(name, item, bit_count) for name, item in self._get_items(field)]

    def get_bytes(self, field: str, length: int | None = None) -> bytes:
        return decode_hex(f"{self._name}.{field}", self._fields[field], length)

    def get_text(self, field: str) -> str:
        value = self._fields[field]
        if not isinstance(value, str) or re.search("[\ud800-\udfff]", value):
            raise FormatError(f"{self._name}.{field} is not a Unicode string")
        return value

    def get_record(self, field: str, required: str, optional: str = "") -> "Record":
        return Record(f"{self._name}.{field}", self._fields[field], required, optional)

    def get_records(self, field: str, required: str, optional: str = "") -> list["Record"]:
        return [Record(name, item, required, optional) for name, item in self._get_items(field)]

    def get_bytes_list(self, field: str, length: int) -> list[bytes]:
        return [decode_hex(name, item, length) for name, item in self._get_items(field)]

    def _get_items(self, field: str) -> list[tuple[str, object]]:
        items = self._fields[field]
        if not isinstance(items, list):
            raise FormatError(f"{self._name}.{field} is not an array")
        return [(f"{self._name}.{field}[{index}]", item) for index, item in enumerate(items)]
