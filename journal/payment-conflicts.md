# A conflict says whether the reference is paid

## The problem

A paid pacs.008 message that was sent again with a new `MsgId`, a new `CreDtTm` or other line ends got 409. The text said "was submitted", and suggested a new reference.
An operator who follows it pays twice. The Java example hashed the whole message into the memo, and the refusal carried no data.
The gateway also produced its advice by replacing words in the command line's text.

## Decisions

- `Refusal` and `UnknownResult` are types. Their text states the fact, and each interface words the `NextAction`.
- `reference_status` has three values. A boolean would call a pending attempt unpaid.
- The receipt is `original.receipt`. At the top level it would make a batch's conflict look like a success to every hub that tests for `receipt`.
- A row stores a CRC-32 of each field, 16 bytes in all. Comparing with the receipt costs no space, but a pending attempt has none, and a file's rows store none. The full
  contents would take 43 bytes and the memo. A 128-bit digest still decides whether there is a conflict. Converted rows fall back to the receipt.
- The example hashes the UETR, the end-to-end id, the parties and the remittance information, as paths and values. Hashing all of `CdtTrfTxInf` would include
  `InstrId` and the settlement date, which can change in a repeat. Without any digest, a message with another creditor would get the first one's receipt.

A message that the earlier example paid has the earlier memo. Its repeat gets 409 with `paid`, the receipt, and `memo` as the only differing field.
