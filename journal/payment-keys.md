# Derived accounts and keys in a token

A model that tested release 0.4.0 as a large bank found that each of 3 million accounts needed four files and a gateway, and that no key could be in an HSM.

## Recognizing a master key's transfers

A rebuild reads whole blocks, and does not know the accounts' names. All accounts share the master key's slots, which excludes most other transfers, but anybody can copy an id. Only the last option was built.

| Option | Verdict |
|---|---|
| Index every transfer with such an id, by sender and tag | A hostile bank could fill the disk, and its transfers would refuse the rows of files. |
| A list of account names | It is state that the log cannot rebuild. |
| A code in the id | The id has only 74 free bits, and a copied id has the code too. |
| **A nonce from the master key and the message** | The signature's first half is a mark that nobody else can make. A test costs one signature, for each unknown sender in a block. |

The message contains the sender, so two accounts never publish signatures with one nonce. The account's name is a part of the stored reference, so the engine has no further case.

## Tokens

A token cannot put a spelling into its nonce, so its tags hash the exact reference. The rule for files still refuses a rewritten row, as an equal payment.
The tags' secret is the token's signature over a fixed message, as first planned. Signing twice detects only random nonces. A token with other deterministic nonces would change every id,
so the state file also keeps a fingerprint of that secret. After a refused PIN no login follows, because a pool's retries would lock the token.

A model that tested this imported a key file's seed into the token, to keep its address, and a reference was paid again under the new tags. A token's slots are now offset by its secret,
so ids from a key file or another token count as unknown, and block it.

The other direction then paid twice in a test: the token's ids looked like those of `--id`. A key file can compute what an RFC 8032 token derives.

| Option | Verdict |
|---|---|
| Check bits in a token's tag | With 16 of the 74 bits, 200 million tags collide with a probability of 7%. |
| Block at any id with the token's time | One random id in 330,001 has it, so a program that shares the key would stop a gateway by chance. |
| Block if the key's first unknown id has it, and look each reference up under the token's tag too | Built, and deleted. It covers only payments that are already in the log. |
| `keygen` refuses a key that the token has not generated, unless `--allow-imported-key` is given | Built, and deleted. With the flag, two first payments in flight together, one from each side, both paid. |

Both fixes treated a symptom. The cause is that one sender had two functions from a reference to an id, and the network removes only equal ids. These rules would remove the cause. Only the last was built.

| Rule | Verdict |
|---|---|
| Both derive the same ids | A key file of 0.4.0 hashes its seed, which a token cannot do, and existing keys must keep their ids. |
| The token's key file gets a copy of the old tag secret | It needs the old file, so it does not cover an import without one. A token cannot sign a spelling into its nonce, so each of its payments would have an unknown spelling. |
| The token first sends a marker transfer, and waits for the key file's slot to end | A 0.4.0 gateway ignores the marker, and every ledger would see a transfer that is no payment. |
| **A token signs only with a key that has `CKA_LOCAL` and `CKA_NEVER_EXTRACTABLE`** | The first attribute excludes an import, and the second an export. No key file can then have the seed, so a move to an HSM is always a [rotation](account-key-rotation.md) with a cutover. |

The attributes are checked whenever the token is opened, because a key file with a URI is easy to write without `keygen`. The rule replaced the flag, a field of the state file, a blocking condition and the second lookup.
It has two costs. A bank gets a new address when it moves to an HSM. And it must replicate the key with its vendor's cloning or backup, because a key that can be wrapped is refused. Only SoftHSM was tested, so whether a vendor's clone keeps both attributes is unknown.

A token's slots are still offset by its secret. That stops a replica with other nonces, and a key that another program has paid with, once the log shows such a transfer.
