"""What admits a process: a token, and for addresses other than loopback, TLS files."""

import ssl
from dataclasses import dataclass
from functools import cache
from pathlib import Path

AUTHORITY_FILE = "authority.pem"
CERTIFICATE_FILE = "certificate.pem"
KEY_FILE = "key.pem"
TOKEN_FILE = "token"


@dataclass(frozen=True)
class Credentials:
    token: bytes
    directory: Path | None = None  # holds the TLS files

    def get_tls_context(self, server_side: bool) -> ssl.SSLContext:
        assert self.directory is not None
        return _load_tls_context(self.directory, server_side)


@cache
def _load_tls_context(directory: Path, server_side: bool) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if server_side else ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    # The authority signs only this cluster's certificate, so membership is the identity.
    context.check_hostname = False
    context.verify_mode = ssl.CERT_REQUIRED
    context.load_verify_locations(directory / AUTHORITY_FILE)
    context.load_cert_chain(directory / CERTIFICATE_FILE, directory / KEY_FILE)
    if server_side:
        context.num_tickets = 0  # sessions are never resumed
    return context
