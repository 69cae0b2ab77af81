"""Times `submit_all` of the installed Python client.

Usage: python3 scripts/measure_python.py NETWORK_DIRECTORY KEY_FILE TRANSFER_COUNT
"""

import sys
import time

from morrow_client import Acknowledged, Client, SigningKey


def main() -> None:
    directory, key_file, transfer_count = sys.argv[1:]
    key = SigningKey.load(key_file)
    client = Client.from_directory(directory)
    transfers = [
        key.sign_transfer(client.network, receiver=bytes(32), amount=1 + index, currency="EUR")
        for index in range(int(transfer_count))
    ]
    started_at = time.monotonic()
    outcomes = client.submit_all(transfers)
    elapsed_ms = (time.monotonic() - started_at) * 1000
    client.close()
    receipt_count = sum(isinstance(outcome, Acknowledged) for outcome in outcomes)
    print(f"Python, {receipt_count} receipts: {elapsed_ms:.0f} ms")
    sys.exit(receipt_count != len(transfers))


if __name__ == "__main__":
    main()
