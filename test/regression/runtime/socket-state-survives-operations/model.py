"""Each prepare_ function sets up some state, yields, and then yields the actual and the expected observation."""
import array
import fcntl
import os
import select
import socket
import struct
import termios
import threading
import time

RANK = int(os.environ["PMI_RANK"])


def wait_until(condition):
    while not condition():
        time.sleep(0.01)


def count_bytes(stream, request):
    return struct.unpack("i", fcntl.ioctl(stream, request, bytes(4)))[0]


def get_peer(stream):
    return struct.unpack("iII", stream.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))


def connect_ranks(port):
    if RANK == 0:
        with socket.create_server(("", port)) as listener:
            open(f"listening-{port}", "w").close()
            return listener.accept()[0]
    wait_until(lambda: os.path.exists(f"listening-{port}"))
    return socket.create_connection(("rank-0", port))


def prepare_edges():
    consumed, pending, later = (connect_ranks(port) for port in (21000, 21001, 21002))
    poller = select.epoll()
    for stream in (consumed, later):
        stream.send(b"x")
        wait_until(lambda: count_bytes(stream, termios.FIONREAD) == 1 and count_bytes(stream, termios.TIOCOUTQ) == 0)
        poller.register(stream, select.EPOLLIN | select.EPOLLOUT | select.EPOLLET)
    poller.poll(0)
    pending.send(b"x")
    wait_until(lambda: count_bytes(pending, termios.FIONREAD) == 1)
    poller.register(pending, select.EPOLLIN | select.EPOLLET)
    yield
    first = [number for number, _ in poller.poll(0)]
    pending.send(b"x")  # The peer may send to later only now.
    wait_until(lambda: count_bytes(pending, termios.FIONREAD) == 2)
    later.send(b"x")
    wait_until(lambda: count_bytes(later, termios.FIONREAD) == 2)
    second = later.fileno() in dict(poller.poll(0))
    pending.send(b"x")  # Keeps the peer's close from bringing edges.
    wait_until(lambda: count_bytes(pending, termios.FIONREAD) == 3)
    yield (first, second), ([pending.fileno()], True)


def prepare_listener_edges():
    listener = socket.create_server(("127.0.0.1", 0))
    poller = select.epoll()
    poller.register(listener, select.EPOLLIN | select.EPOLLET)
    clients = [socket.create_connection(listener.getsockname())]
    counts = [len(poller.poll())]
    yield
    counts.append(len(poller.poll(0)))
    clients.append(socket.create_connection(listener.getsockname()))
    yield counts + [len(poller.poll(10))], [1, 0, 1]


def prepare_peer_credentials():
    listener = socket.socket(socket.AF_UNIX)
    listener.bind("/tmp/listener")
    listener.listen()
    child = os.fork()
    if child == 0:
        socket.socket(socket.AF_UNIX).connect("/tmp/listener")
        os._exit(0)
    os.waitpid(child, 0)
    accepted = listener.accept()[0]
    peers = [get_peer(accepted)]
    yield
    client = socket.socket(socket.AF_UNIX)
    client.connect("/tmp/listener")
    peers += [get_peer(accepted), get_peer(client), get_peer(listener.accept()[0])]
    yield peers, [(pid, os.geteuid(), os.getegid()) for pid in (child, child, os.getpid(), os.getpid())]


def prepare_pending_reset():
    reader, peer = socket.socketpair(type=socket.SOCK_SEQPACKET)
    reader.send(b"unread")
    peer.send(b"packet")
    peer.close()
    yield
    yield (reader.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR) != 0, reader.recv(16), reader.recv(16)), (True, b"packet", b"")


def prepare_descriptor_in_second_half():
    reader, writer = socket.socketpair()
    results = []
    thread = threading.Thread(target=lambda: results.extend(reader.recvmsg(12, socket.CMSG_LEN(4), socket.MSG_WAITALL)))
    thread.start()
    writer.send(b"1234")
    wait_until(lambda: count_bytes(reader, termios.FIONREAD) == 0)
    yield
    writer.sendmsg([b"5678"], [(socket.SOL_SOCKET, socket.SCM_RIGHTS, array.array("i", [0, 1]))])
    thread.join()
    yield (results[0], [len(message[2]) for message in results[1]], results[2]), (b"12345678", [4], socket.MSG_CTRUNC)


def prepare_inherited_listener():
    listener = socket.socket()
    listener.bind(("127.0.0.1", 0))
    reader, writer = os.pipe()
    if os.fork() == 0:
        os.read(reader, 1)
        for _ in range(2):
            listener.accept()[0].send(b"x")
        os._exit(0)
    listener.listen()
    os.write(writer, b"x")
    replies = [socket.create_connection(listener.getsockname()).recv(1)]
    yield
    yield replies + [socket.create_connection(listener.getsockname()).recv(1)], [b"x", b"x"]


cases = [function() for function in (prepare_inherited_listener, prepare_peer_credentials, prepare_edges, prepare_listener_edges,
                                     prepare_pending_reset, prepare_descriptor_in_second_half)]
for case in cases:
    next(case)
print(f"rank {RANK} is ready")
wait_until(lambda: os.path.exists(os.environ["GATE_DIRECTORY"] + "/finish"))
outcomes = {case.__name__: next(case) for case in cases}
print("result:", {name: actual for name, (actual, expected) in outcomes.items() if actual != expected} or "none")
