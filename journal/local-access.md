# Keeping the log from other local users

## Problem

The ceremony wrote a configuration with a plaintext API on loopback, and data files had mode 0644. Any user of the machine
could read every payment with `morrow follow`, or from the files.

## Options for the API

| Option | For | Against |
|---|---|---|
| The ceremony writes TLS credentials | Portable, and authenticates the validator too | Existing directories stay exposed until someone edits them, and every local client needs new flags. |
| A Unix socket | File modes decide | The same, and a new kind of URL in both clients and in node lists |
| A token in a private file | Portable | The same, and a new header in every client |
| Look up the connection's owner in `/proc/net/tcp` | No client changes | Reads every socket of the machine for each connection. |
| **Ask for that one socket's owner with sock_diag(7)** | No client changes, and existing networks are protected by the upgrade alone | Linux only. It does not stop a user from taking the port while the validator is down. |

The last was chosen, and none of the others was built. Where the lookup does not work, the validator refuses to start without
TLS. Networks from `init` stay open by default, so that development works on any system.

The lookup of one socket ignores the request's state filter, and a closed socket is reported as root's. Without a check of
the state, a user could send a request, close the socket and be admitted. A refused user gets `PERMISSION_DENIED` with the
name of the setting, because a closed connection would not tell an operator what the upgrade changed.

## Files

New data files have mode 0600, and each start removes the access of the group and other users from older ones. My first
version did that to the directory and everything in it, which would lock everyone out of a directory that holds more than
the validator's data. It now changes only files with storage's names, and the directory only if it holds nothing else.

## Certificates

An expired server certificate could stop the validator from starting, but that would cost the network a vote for a problem
that only concerns clients. The validator votes and fails `/readyz` instead.

A client's file may hold a chain or a renewal. Admitting every certificate in it would admit the authority of a chain.
Leaving out those marked as authorities would drop self-signed ones, which `openssl req -x509` marks that way. So only a
certificate that issued another one in the file is left out.
