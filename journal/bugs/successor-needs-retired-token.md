# A new key could not pay once its predecessor's key had left the HSM

Found by a model that tested release 0.5.0 on real processes.

## How it showed

After the retired key was destroyed, every command of its successor failed.

## Cause

The ids of a key in a token derive from one signature, which each start requested from each predecessor's token.

## Fix

`keygen` stores that signature for every direct and indirect predecessor in the new key file, which then has format 3. A `ReadOnlySigner` opens the predecessor's state file with it.

## Options

In the retired key file, the new format would make a running gateway of 0.5.0 reject the file that carries its cutover.

## Cost

A reader of the new key file can test guesses at the retired key's references. A successor that 0.5.0 created still needs the token.

## Test

`successors_need_no_token_of_a_predecessor` in `crates/morrow/tests/node/gateway/keys.rs`.
