"""Usage: client.py PORT GATE_DIRECTORY

Opens connections in each state that a capture can find, and checks them after the gates "moved" and "restarted".
"""
import hashlib
import os
import random
import select
import socket
import sys
import time


def wait_for_gate(name):
    print("waiting for", name, flush=True)
    while not os.path.exists(os.path.join(sys.argv[2], name)):
        time.sleep(0.05)


def connect(command, address="127.0.0.1"):
    connection = socket.create_connection((address, int(sys.argv[1])))
    connection.sendall(command + b"\n")
    return connection


def read_all(connection):
    data = bytearray()
    try:
        while chunk := connection.recv(1 << 20):
            data += chunk
    except ConnectionResetError:
        return bytes(data), "reset"
    return bytes(data), "end"


# Nothing is read, so every buffer in both directions fills up.
message, sent_count = random.Random(1).randbytes(64 << 20), 0
full = connect(b"echo")
full.setblocking(False)
while sent_count < len(message) and select.select([], [full], [], 1)[1]:
    sent_count += full.send(memoryview(message)[sent_count:])
ended, reset, half_closed, idle = connect(b"end"), connect(b"reset"), connect(b"hold"), connect(b"echo", "::ffff:127.0.0.1")
half_closed.shutdown(socket.SHUT_WR)
for connection in ended, reset, half_closed:
    select.select([connection], [], [])
reset.sendall(b"now")
wait_for_gate("moved")

full.setblocking(True)
full.shutdown(socket.SHUT_WR)
data, state = read_all(full)
print("full:", hashlib.sha256(data).digest() == hashlib.sha256(message[:sent_count]).digest(), state)
print("ended:", *read_all(ended))
print("reset:", *read_all(reset))
connect(b"release").close()
print("half-closed:", *read_all(half_closed))
idle.sendall(b"ping")
print("idle:", idle.recv(4), idle.getpeername()[:2] == ("::ffff:127.0.0.1", int(sys.argv[1])))
wait_for_gate("restarted")

print("after the restart:", *read_all(idle))
connect(b"last").sendall(message[: 8 << 20])
