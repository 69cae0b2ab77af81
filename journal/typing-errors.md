# Addresses, currencies and decimal amounts

## The problem

Release 0.4.0 paid 64 of 64 receivers with one wrong character, 29 of them to bytes that are no Ed25519 key. It paid the currency `EUE`, and read a template's `850` euros as cents.
jq 1.6 rounded an amount above 2^53, after which its receipt did not verify.

## Receivers

| Option | Verdict |
|---|---|
| Refuse keys that are not on the curve | Catches about half of the errors. |
| A checksum in the letter case of hexadecimal digits | Lower case must stay valid, and many programs lower it. |
| Hexadecimal with a suffix | Cutting the suffix leaves a valid key. |
| **Bech32m** | Chosen. It detects any four wrong characters, and has libraries in most languages. |

None of the 64 is paid now. `keygen` prints the address instead of the key, because people pass on what it prints. That breaks a script that compares the output with a block's `sender`.
Hexadecimal keys must keep working, and only the list of allowed receivers protects them.

## Where the checks run

A check in the parser would be simplest. But then a retry of a paid reference gets 400 once its receiver has left the list or its currency is withdrawn, and the hub takes that as "not paid".
So the policy applies only to a reference that the current state file shows to be new. A mistyped currency is therefore reported only while the network answers.

An amount of 0 first stayed valid, because it moves nothing and the OpenAPI description of release 0.4.0 permits it. But it is the value of an unset field, and it uses up its reference:
the hub gets a receipt, and the corrected payment then gets a conflict. It is now refused like an unknown currency. `--allow-zero-amount` keeps a program working that sends it on purpose, and the network still orders it.

## Decimal amounts

They have their own column, because `850` is valid in both units. A separator before exactly three digits may mark thousands, so it is refused. The exception is a point in a currency
with three decimals, and not in a file with another delimiter than the comma.

## JSON

Making every amount a string would break each existing reader. Only those above 2^53 are strings, which a reader with doubles got wrong anyway. I first let receipts have any amount as a string.
A published test vector requires `"100"` to be invalid, so only requests accept that.
