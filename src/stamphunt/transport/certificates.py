"""Creation of a cluster's credentials."""

import ipaddress
import os
import secrets
from collections.abc import Iterable
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from stamphunt.transport.credentials import AUTHORITY_FILE, CERTIFICATE_FILE, KEY_FILE, TOKEN_FILE

# Validity starts well in the past, so that a machine with a wrong clock is still admitted.
_BACKDATE = timedelta(days=365)
_LIFETIME = timedelta(days=3650)


def create_credentials(directory: Path, etcd_hosts: Iterable[str]) -> None:
    """Create `directory`. The one certificate serves all machines, and etcd on `etcd_hosts`.

    The authority's key is discarded, so no further certificate can be signed.
    """
    authority_key = ec.generate_private_key(ec.SECP256R1())
    member_key = ec.generate_private_key(ec.SECP256R1())
    usage = x509.KeyUsage(False, False, False, False, False, True, True, False, False)
    authority = _sign_certificate(
        "stamphunt authority",
        authority_key,
        authority_key,
        [(x509.BasicConstraints(ca=True, path_length=0), True), (usage, True)],
    )
    names = [_parse_host(host) for host in sorted({"localhost", "127.0.0.1", *etcd_hosts})]
    purposes = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
    member = _sign_certificate(
        "stamphunt member",
        member_key,
        authority_key,
        [(x509.SubjectAlternativeName(names), False), (x509.ExtendedKeyUsage(purposes), False)],
    )
    pem = serialization.Encoding.PEM
    key = member_key.private_bytes(
        pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
    directory.mkdir(mode=0o700, parents=True)
    for name, data in {
        AUTHORITY_FILE: authority.public_bytes(pem),
        CERTIFICATE_FILE: member.public_bytes(pem),
        KEY_FILE: key,
        TOKEN_FILE: secrets.token_hex(32).encode(),
    }.items():
        with open(os.open(directory / name, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as stream:
            stream.write(data)


def _parse_host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _sign_certificate(
    subject: str,
    key: ec.EllipticCurvePrivateKey,
    authority_key: ec.EllipticCurvePrivateKey,
    extensions: list[tuple[x509.ExtensionType, bool]],
) -> x509.Certificate:
    now = datetime.now(UTC)
    builder = x509.CertificateBuilder(
        issuer_name=x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, "stamphunt authority")]),
        subject_name=x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, subject)]),
        public_key=key.public_key(),
        serial_number=x509.random_serial_number(),
        not_valid_before=now - _BACKDATE,
        not_valid_after=now + _LIFETIME,
    )
    for extension, is_critical in [
        *extensions,
        (x509.SubjectKeyIdentifier.from_public_key(key.public_key()), False),
        (x509.AuthorityKeyIdentifier.from_issuer_public_key(authority_key.public_key()), False),
    ]:
        builder = builder.add_extension(extension, is_critical)
    return builder.sign(authority_key, hashes.SHA256())
