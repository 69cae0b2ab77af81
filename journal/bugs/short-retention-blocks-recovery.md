# With a very short retention period, a wiped validator never caught up

**Found by** a model that tested storage, retention and clocks on release 0.3.0.

**Symptom.** Peers held 23 blocks of 2 s each. A wiped validator was still at height 0 after two minutes.

**Cause.** It always jumped to 32 blocks below the highest certificate, because only those heights are certain to have certificates of their own. Each new target was already pruned.

**Fix.** A refusal gives its sender's highest block. Once the target has been refused 16 times, the validator jumps to the height that f + 1 refusing peers have reached, if that is higher and certified.
One of them is honest, and a validator's blocks become durable in order, so every skipped height still has a certificate. Followers use the same code.

We first made retention keep at least 40 blocks. That changed what the setting means, and failed nine storage tests of its documented behavior.

**Cost.** A refusal is 8 bytes longer.

**Test.** Core `wiped_validator_catches_up_with_peers_that_retain_few_blocks`.
