"""Messages generated from the gRPC schema by `python/generate-proto`."""
