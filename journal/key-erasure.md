# Erasing every retired secret

A card's secret and the public channel yield a share, so it is as dangerous as the share. The validator erased only directories that it had loaded.
A stalled attempt left a card secret at every member, and copying one member's `cards/` per refresh gave the group secret after three refreshes.
Under the documented installation, with keys in `/etc/morrow`, 4 of 4 retired shares remained.

## Decisions

| Problem | Rejected | Chosen |
|---|---|---|
| Who erases card secrets | The next `card` or `finish`: a member that stops taking part runs neither. | The validator, after each handover, after a late share loads, and at each start |
| A secret whose wrapping key is destroyed | Storing its state inside the file, which would need unsealing | Paths and public files decide. A key file that does not load no longer stops a start. |
| A key file without `configuration.json` | Staging the directory under another name, which leaves one more kind of leftover | The configuration is written first. A directory without one is erased once the member holds its current share. |
| A skipped member | Erasing nothing, which keeps a retired share for as long as its operator is away. Erasing everything, which lost its identity key, and so its admin key. | Shares are erased, card secrets stay, and the identity key moves to its own file. |
| A read-only key directory | `ReadWritePaths=/etc/morrow`, which lets a compromised validator rewrite its own sealing commands. Refusing to start, which stops a network at an upgrade. | Keys in `/var/lib/morrow/keys`. The validator votes, fails `--check`, and does not prepare for a resharing. |
| Steps run as root | Changing the owner of new files: root would write inside a directory that a less trusted user controls. | The commands refuse, and name the user. |
| Rival shares with the label `share-E` | | The label includes the configuration's digest. This breaks operators who created wrapping keys in advance. |
| A sealing command that hangs | Killing its process group, which needs a separate group and so breaks a PIN prompt | The command is killed after 20 s and repeated. Its pipe is polled, because a grandchild can keep it open. |
| The first ceremony's `secret.key` | A link into the validator's directory, which the installation moves | `dkg finish` erases it once every member has verified its share. |
| API credentials of a departed member | Certificates in the change: each operator admits its own clients, and renewals would need a quorum. | `api.tls.client_members` names a client's member. Without that entry nothing links them, so it is not automatic. |

## What remains

A machine that never learns of the handover erases nothing: an abandoned joiner, or a removed member that was down.
The rules for a skipped member, for `secret.key` and for API credentials were [tightened after a review](change-review.md#the-exceptions-that-the-review-left).
The read-only directory is tested with file modes and without capabilities; systemd itself was not run.
