"""The limit of the journal benchmark: a uvloop server that answers and stores nothing."""

import asyncio
import socket
import sys

import uvloop

REQUEST_BYTES = 2048


class BareServerConnection(asyncio.Protocol):
    def connection_made(self, transport):
        self._transport = transport
        self._byte_count = 0

    def data_received(self, data):
        self._byte_count += len(data)
        if self._byte_count % REQUEST_BYTES == 0:
            self._transport.write(b"1")


class BareClientConnection(asyncio.Protocol):
    """One request at a time."""

    def connection_made(self, transport):
        self._transport = transport
        self._loop = asyncio.get_running_loop()

    def send_request(self, data):
        self._reply = self._loop.create_future()
        self._transport.write(data)
        return self._reply

    def data_received(self, data):
        self._reply.set_result(0)


async def serve_socket(listener):
    server = await asyncio.get_running_loop().create_server(BareServerConnection, sock=listener)
    await server.serve_forever()


if __name__ == "__main__":
    uvloop.run(serve_socket(socket.socket(socket.AF_INET, fileno=int(sys.argv[1]))))
