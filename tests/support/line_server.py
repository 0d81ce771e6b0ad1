"""A stand-in for an unmodified server: python line_server.py HOST PORT DATA_DIRECTORY

It appends each line that it receives to the file "received", and answers it. These lines do more:
    send HOST PORT TEXT   sends TEXT to a peer, over a connection that stays open
    dial HOST PORT TEXT   the same, over a new connection
    store NAME            writes and syncs 8 KiB in the file NAME, and answers with the outcome
    confine ACTION        gives all unknown system calls this seccomp action, on x86-64
"""

import ctypes
import errno
import os
import socket
import socketserver
import struct
import sys
import threading

connections = {}


def record_line(line):
    with open("received", "a") as log:
        log.write(line)


def send_line(address, line, is_new):
    if is_new or address not in connections:
        connection = connections[address] = socket.create_connection(address)
        connection.sendall(line.encode())
        for reply in connection.makefile():
            record_line(reply)
    else:
        connections[address].sendall(line.encode())


def store_file(name):
    try:
        with open(name, "wb", buffering=0) as file:
            size = os.pwrite(file.fileno(), bytes(8192), 0)
            os.fdatasync(file.fileno())
    except OSError as error:
        return errno.errorcode[error.errno]
    return size


def install_allow_list(action):
    instructions = [
        (0x20, 0, 0, 0),  # load the call's number
        (0x35, 1, 0, 1024),  # skip one instruction if it is at least 1024
        (0x06, 0, 0, 0x7FFF0000),  # SECCOMP_RET_ALLOW
        (0x06, 0, 0, action),
    ]
    program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *i) for i in instructions))
    libc = ctypes.CDLL(None)
    libc.prctl(38, 1, 0, 0, 0)  # PR_SET_NO_NEW_PRIVS
    # seccomp(SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_TSYNC, ...)
    return libc.syscall(317, 1, 1, struct.pack("HP", len(instructions), ctypes.addressof(program)))


class LineHandler(socketserver.StreamRequestHandler):
    def handle(self):
        for line in map(bytes.decode, self.rfile):
            match line.split():
                case ["send" | "dial" as verb, host, port, text]:
                    arguments = (host, int(port)), f"{text}\n", verb == "dial"
                    threading.Thread(target=send_line, args=arguments).start()
                    reply = "sent"
                case ["store", name]:
                    reply = store_file(name)
                case ["confine", action]:
                    reply = install_allow_list(int(action))
                case _:
                    record_line(line)
                    reply = f"re:{line.strip()}"
            self.wfile.write(f"{reply}\n".encode())


if __name__ == "__main__":
    os.chdir(sys.argv[3])
    socketserver.ThreadingTCPServer.allow_reuse_address = True
    if ":" in sys.argv[1]:
        socketserver.ThreadingTCPServer.address_family = socket.AF_INET6
    socketserver.ThreadingTCPServer((sys.argv[1], int(sys.argv[2])), LineHandler).serve_forever()
