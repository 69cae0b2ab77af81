"""Scripted validators on loopback."""

import json
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict
from pathlib import Path
from unittest.mock import patch

import grpc

from fake_log import LANE_INDEXES, FakeLog, derive_bytes
from morrow_client import Block, Client, Network, Node, Receipt, SigningKey, Transfer
from morrow_client._claims import encode_expiry_claim, encode_status_claim, get_signed_bytes
from morrow_client._ed25519 import sign_message
from morrow_client._proto import morrow_pb2 as proto

# Answers one unary call. Bytes are sent as they are.
Responder = Callable[[grpc.ServicerContext], proto.TransferResult | bytes]
Streamer = Callable[[proto.StreamBlocksRequest, grpc.ServicerContext], Iterator[proto.BlockChunk]]


def encode_receipt(receipt: Receipt) -> proto.Receipt:
    certified = receipt.certified
    return proto.Receipt(
        certified=proto.CertifiedHeader(
            **asdict(certified.header), certificate=certified.certificate
        ),
        position=receipt.position,
        path=b"".join(receipt.path),
        transfer=receipt.transfer.encode(),
    )


def encode_chunks(block: Block) -> list[proto.BlockChunk]:
    """Returns one chunk per transfer."""
    certified = proto.CertifiedHeader(
        **asdict(block.header), certificate=block.certified.certificate
    )
    transfers = [transfer.encode() for transfer in block.transfers] or [b""]
    return [
        proto.BlockChunk(
            certified=certified,
            lane_indexes=LANE_INDEXES[block.header.lanes_digest],
            first_position=position,
            transfers=data,
        )
        for position, data in enumerate(transfers)
    ]


def wait_for_cancellation(context: grpc.ServicerContext) -> bytes:
    is_cancelled = threading.Event()
    if context.add_callback(is_cancelled.set):
        is_cancelled.wait()
    return b""


def fail_call(context: grpc.ServicerContext) -> bytes:
    context.abort(grpc.StatusCode.UNAVAILABLE, "stopping")


def create_responder(answer: proto.TransferResult | bytes) -> Responder:
    return lambda _: answer


def create_streamer(blocks: Sequence[Block]) -> Streamer:
    """Serves `blocks`, which start at height 1, and then stalls."""

    def stream_blocks(
        request: proto.StreamBlocksRequest, context: grpc.ServicerContext
    ) -> Iterator[proto.BlockChunk]:
        for block in blocks[request.from_height - 1 :]:
            yield from encode_chunks(block)
        wait_for_cancellation(context)

    return stream_blocks


class MockValidator:
    def __init__(self, index: int, network: Network) -> None:
        self.network = network
        self.identity_seed = derive_bytes(f"bank-{index}")
        self.status = proto.GetStatusResponse(
            network_id=network.id, validator_index=index, is_ready=True
        )
        self.responder: Responder = fail_call
        self.streamer: Streamer = create_streamer([])
        # Without the calls of a generation check, which depend on the age of a receipt.
        self.call_count = 0
        # The streams of more than one block, which no such check requests.
        self.range_count = 0
        self.chunk_count = 0
        self.status_count = 0
        self.status_delay_s = 0.0
        self.server = grpc.server(ThreadPoolExecutor(16))
        handlers: dict[str, grpc.RpcMethodHandler[bytes, bytes]] = {
            "Submit": grpc.unary_unary_rpc_method_handler(self._answer_submission),
            "GetReceipt": grpc.unary_unary_rpc_method_handler(self._answer_lookup),
            "GetStatus": grpc.unary_unary_rpc_method_handler(self._get_status),
            "StreamBlocks": grpc.unary_stream_rpc_method_handler(self._stream_blocks),
        }
        self.server.add_generic_rpc_handlers(
            [grpc.method_handlers_generic_handler("morrow.v1.Validator", handlers)]
        )
        self.handover = self.generation = b""
        handlers = {
            "GetHandover": grpc.unary_unary_rpc_method_handler(
                lambda *_: proto.GetHandoverResponse(handover=self.handover).SerializeToString()
            ),
            "GetGeneration": grpc.unary_unary_rpc_method_handler(
                lambda *_: proto.GetGenerationResponse(
                    generation=self.generation
                ).SerializeToString()
            ),
        }
        self.server.add_generic_rpc_handlers(
            [grpc.method_handlers_generic_handler("morrow.v1.Membership", handlers)]
        )
        self.node = Node(index, f"http://127.0.0.1:{self.server.add_insecure_port('127.0.0.1:0')}")
        self.server.start()

    def _sign_claim(self, claim: bytes) -> proto.ClaimSignature:
        message = get_signed_bytes(self.network, self.status.epoch, claim)
        return proto.ClaimSignature(
            identity=SigningKey(self.identity_seed).public_key,
            epoch=self.status.epoch,
            signature=sign_message(self.identity_seed, message),
        )

    def _get_status(self, request: bytes, _: grpc.ServicerContext) -> bytes:
        self.status_count += 1
        time.sleep(self.status_delay_s)
        claim = encode_status_claim(proto.GetStatusRequest.FromString(request).nonce, self.status)
        status = proto.GetStatusResponse(signature=self._sign_claim(claim))
        status.MergeFrom(self.status)
        return status.SerializeToString()

    def _answer_submission(self, request: bytes, context: grpc.ServicerContext) -> bytes:
        fields = Transfer.decode(proto.SubmitRequest.FromString(request).transfer).fields
        return self._answer_call(fields.sender, fields.id.bytes, context)

    def _answer_lookup(self, request: bytes, context: grpc.ServicerContext) -> bytes:
        lookup = proto.GetReceiptRequest.FromString(request)
        return self._answer_call(lookup.sender, lookup.id, context)

    def _answer_call(
        self, sender: bytes, transfer_id: bytes, context: grpc.ServicerContext
    ) -> bytes:
        self.call_count += 1
        answer = self.responder(context)
        if answer == proto.TransferResult(expired=proto.Expired()):
            signature = self._sign_claim(encode_expiry_claim(sender, transfer_id))
            expiries = proto.SignedExpiries(transfers=sender + transfer_id, signature=signature)
            answer = proto.TransferResult(expired=proto.Expired(), expiries=expiries)
        return answer if isinstance(answer, bytes) else answer.SerializeToString()

    def _stream_blocks(self, request: bytes, context: grpc.ServicerContext) -> Iterator[bytes]:
        context.send_initial_metadata(())
        heights = proto.StreamBlocksRequest.FromString(request)
        self.call_count += heights.from_height != heights.to_height
        self.range_count += heights.from_height != heights.to_height
        for chunk in self.streamer(heights, context):
            self.chunk_count += 1
            yield chunk.SerializeToString()


class MockNetwork:
    """Clients ask validator 0 first."""

    def __init__(self, validator_count: int = 4) -> None:
        self.log = FakeLog(validator_count)
        self.validators = [
            MockValidator(index, self.log.network) for index in range(validator_count)
        ]
        self._clients: list[Client] = []
        self.set_streamers(create_streamer([FakeLog(validator_count).append_block([])]))

    def set_responders(self, *responders: Responder) -> None:
        """The last responder also serves the remaining validators."""
        for index, validator in enumerate(self.validators):
            validator.responder = responders[min(index, len(responders) - 1)]

    def set_streamers(self, *streamers: Streamer) -> None:
        """The last streamer also serves the remaining validators."""
        for index, validator in enumerate(self.validators):
            validator.streamer = streamers[min(index, len(streamers) - 1)]

    def create_client(self, node_count: int = 4, trusted: int | None = None) -> Client:
        nodes = [validator.node for validator in self.validators[:node_count]]
        self._clients.append(Client(self.log.network, nodes, preferred=0, trusted=trusted))
        return self._clients[-1]

    def create_ordered_client(self) -> Client:
        """Returns a client of all validators that fails over in index order."""
        with patch("random.SystemRandom.sample", lambda _, nodes, __: list(nodes)):
            return self.create_client(len(self.validators))

    def write_directory(self, directory: Path) -> None:
        nodes = [{"index": v.node.index, "url": v.node.url} for v in self.validators]
        (directory / "genesis.json").write_text(json.dumps(self.log.genesis))
        (directory / "nodes.json").write_text(json.dumps({"format_version": 1, "nodes": nodes}))

    def close(self) -> None:
        for client in self._clients:
            client.close()
        for validator in self.validators:
            validator.server.stop(None).wait()
