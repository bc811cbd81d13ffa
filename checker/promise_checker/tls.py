"""A blocking TLS 1.3 client with raw public keys (RFC 7250).

Python's `ssl` module lacks raw public keys, so this binds the system's GnuTLS.
"""

import ctypes
import socket
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

from nacl.signing import SigningKey

GNUTLS = ctypes.CDLL("libgnutls.so.30")
GNUTLS.gnutls_strerror.restype = ctypes.c_char_p
# The values of gnutls.h.
CLIENT, NO_SIGNAL, ENABLE_RAWPK = 1 << 1, 1 << 6, 1 << 18
CERTIFICATE_CREDENTIALS, DER_FORMAT, DIGITAL_SIGNATURE = 1, 0, 128
ERROR_AGAIN, ERROR_INTERRUPTED = -28, -52
PRIORITIES = b"NORMAL:-VERS-ALL:+VERS-TLS1.3:-CTYPE-ALL:+CTYPE-CLI-RAWPK:+CTYPE-SRV-RAWPK"
# The DER that precedes an Ed25519 key in a SubjectPublicKeyInfo and in PKCS #8 (RFC 8410).
PUBLIC_KEY_PREFIX = bytes.fromhex("302a300506032b6570032100")
PRIVATE_KEY_PREFIX = bytes.fromhex("302e020100300506032b657004220420")


class Datum(ctypes.Structure):
    _fields_ = (("data", ctypes.c_void_p), ("size", ctypes.c_uint))


GNUTLS.gnutls_certificate_get_peers.restype = ctypes.POINTER(Datum)


def call_gnutls(name: str, *arguments: object) -> int:
    result = ERROR_AGAIN
    while result in (ERROR_AGAIN, ERROR_INTERRUPTED):
        result = getattr(GNUTLS, f"gnutls_{name}")(*arguments)
    if result < 0:
        raise ConnectionError(f"gnutls_{name}: {GNUTLS.gnutls_strerror(result).decode()}")
    return result


def create_datum(data: bytes) -> Datum:
    """The result is valid only while the caller keeps `data`."""
    return Datum(ctypes.cast(ctypes.c_char_p(data), ctypes.c_void_p), len(data))


def add_random_key(credentials: ctypes.c_void_p) -> None:
    """A server requires the offer of a raw public key, and GnuTLS makes it only if it has a key."""
    key = SigningKey.generate()
    encodings = PUBLIC_KEY_PREFIX + bytes(key.verify_key), PRIVATE_KEY_PREFIX + bytes(key)
    keys = [ctypes.byref(create_datum(encoding)) for encoding in encodings]
    options = DER_FORMAT, None, DIGITAL_SIGNATURE, None, 0, 0
    call_gnutls("certificate_set_rawpk_key_mem", credentials, *keys, *options)


class Connection:
    def __init__(self, session: ctypes.c_void_p) -> None:
        self.session = session

    def send_bytes(self, data: bytes) -> None:
        while data:
            size = call_gnutls("record_send", self.session, data, ctypes.c_size_t(len(data)))
            data = data[size:]

    def receive_bytes(self, size: int) -> bytes:
        data, buffer = b"", ctypes.create_string_buffer(size)
        while len(data) < size:
            missing = ctypes.c_size_t(size - len(data))
            received_size = call_gnutls("record_recv", self.session, buffer, missing)
            if not received_size:
                raise ConnectionError("the server closed the connection")
            data += buffer.raw[:received_size]
        return data


@contextmanager
def open_connection(
    endpoint: str, public_key: bytes, protocol: bytes, timeout_s: float
) -> Iterator[Connection]:
    """Connects with a random client key, and requires the server to have `public_key`."""
    host, _, port = endpoint.rpartition(":")
    session, credentials = ctypes.c_void_p(), ctypes.c_void_p()
    with ExitStack() as stack:
        stream = stack.enter_context(socket.create_connection((host, int(port)), timeout_s))
        stream.setblocking(True)
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        call_gnutls("certificate_allocate_credentials", ctypes.byref(credentials))
        stack.callback(GNUTLS.gnutls_certificate_free_credentials, credentials)
        add_random_key(credentials)
        call_gnutls("init", ctypes.byref(session), CLIENT | NO_SIGNAL | ENABLE_RAWPK)
        stack.callback(GNUTLS.gnutls_deinit, session)
        call_gnutls("priority_set_direct", session, PRIORITIES, None)
        call_gnutls("credentials_set", session, CERTIFICATE_CREDENTIALS, credentials)
        call_gnutls("alpn_set_protocols", session, ctypes.byref(create_datum(protocol)), 1, 0)
        GNUTLS.gnutls_transport_set_int2(session, stream.fileno(), stream.fileno())
        GNUTLS.gnutls_handshake_set_timeout(session, int(timeout_s * 1000))
        GNUTLS.gnutls_record_set_timeout(session, int(timeout_s * 1000))
        call_gnutls("handshake", session)
        peer = GNUTLS.gnutls_certificate_get_peers(session, ctypes.byref(ctypes.c_uint())).contents
        if ctypes.string_at(peer.data, peer.size) != PUBLIC_KEY_PREFIX + public_key:
            raise ConnectionError(f"the server at {endpoint} does not have {public_key.hex()}")
        yield Connection(session)
