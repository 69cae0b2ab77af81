# Details that the operator's manual omits

The operator's pages stated every edge case beside the procedures, and some warnings followed their steps. They now keep what an operator acts on.
These are the exact rules behind their shorter statements.

## Changes of members

A joiner's `finish` also creates an empty vote log, which states that the joiner has never voted. A joiner that was restored from a backup
cannot know that, so `finish` asks a quorum of the validators whether the change is already active. It asks those that `card` connected to, or those of
`--nodes FILE`, and fails unless a quorum of current members among them is ready. If the change is active, it creates no vote log, and the validator [recovers](../docs/operate/operations.md#recovery) before it votes.

| Path | Holds | Erased |
|---|---|---|
| `validator.key` (`key_file`) | The identity key, the share of genesis, and a founder's secret from the key ceremony | After the first fresh key, if the file loads and holds that share, or `card` or `finish` has recorded its digest |
| `epochs/DIGEST/` | A later share, with the identity key. The public files are `configuration.json`, an empty `epoch-E`, and for a joiner `parent-configuration.json`. | After the next fresh key, or once another change has cancelled this one |
| `cards/card-E-KEY.key` | The secret of a card that was written in epoch E. With the channel, it yields the share. | With that share. An unused one, after the next fresh key. |
| `cards/next-card-E-KEY.key` | The secret for [an absence](../docs/operate/reconfiguration.md#absent-members) | Once a fresh card has replaced it |
| `group-keys-ID.json` | No secret: the group keys that the member has verified, so that it trusts no retired one after a loss of its data directory | Never |
| `retained-identity.key` | The current identity key of a member that lacks its current share | Once it has that share |
| `approved-change.json`, `joiner-nodes.json`, `ceremonies/`, `genesis-share-DIGEST`, `network-ID` | No secrets: the last approval, a joiner's node list, signed messages, the digest of a sealed `key_file`, and the directory's network | Never |

A validator that cannot write to the key directory could not erase its share, so it does not prepare for a fresh key. A key file of a pending or retired
share that does not load is logged, and does not stop the validator. `morrow validator --check` finds both problems.

No current share takes part in a change's ceremony, so the key of a change that never activates can sign nothing.
When `propose` counts the holders of the sender index, it ignores the blocks of departing members. If the node list is too short for a quorum,
the listed validators relay their peers' claims.

## File modes

At each start, the validator makes its data files private to its user. It does the same for the data directory, unless that holds other files too.
