"""Encryption with certificates that the scheduler makes and the cluster file pins.

A dialer trusts exactly one self-signed certificate, so host names play no part. TLS proves the
listener and protects the traffic; the handshake, which runs inside it, proves the dialer.
"""

import functools
import hashlib
import ipaddress
import ssl
import tempfile
from collections.abc import Sequence

import msgspec


class Certificate(msgspec.Struct, frozen=True, omit_defaults=True):
    pem: str
    private_key: str = ""  # only in the files of those who listen with it

    def __repr__(self) -> str:
        return "Certificate(...)"

    def public(self) -> "Certificate":
        return Certificate(self.pem)

    def fingerprint(self) -> str:
        """The SHA-256 digest that a browser shows."""
        return hashlib.sha256(ssl.PEM_cert_to_DER_cert(self.pem)).hexdigest()


def generate_certificate(name: str, hosts: Sequence[str] = ()) -> Certificate:
    """``hosts`` are for HTTPS, whose clients do check names."""
    # Imported here because only a new cluster's scheduler needs them, and they are slow to load.
    from datetime import UTC, datetime

    from cryptography import x509
    from cryptography.hazmat.primitives import hashes, serialization
    from cryptography.hazmat.primitives.asymmetric import ec

    key = ec.generate_private_key(ec.SECP256R1())
    subject = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, name)])
    builder = x509.CertificateBuilder(
        issuer_name=subject,
        subject_name=subject,
        public_key=key.public_key(),
        serial_number=x509.random_serial_number(),
        # Valid at all times, so that a wrong clock cannot shut a machine out.
        not_valid_before=datetime(1970, 1, 1, tzinfo=UTC),
        not_valid_after=datetime(9999, 12, 31, tzinfo=UTC),
    )
    names: list[x509.GeneralName] = []
    for host in hosts:
        try:
            names.append(x509.IPAddress(ipaddress.ip_address(host)))
        except ValueError:
            names.append(x509.DNSName(host))
    if names:
        builder = builder.add_extension(x509.SubjectAlternativeName(names), critical=False)
    certificate = builder.sign(key, hashes.SHA256())
    pem = serialization.Encoding.PEM
    private = key.private_bytes(
        pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
    return Certificate(certificate.public_bytes(pem).decode(), private.decode())


@functools.lru_cache(maxsize=8)
def dialing_context(certificate: Certificate) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname = False
    context.load_verify_locations(cadata=certificate.pem)
    return context


@functools.lru_cache(maxsize=8)
def listening_context(certificate: Certificate) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.num_tickets = 0
    # The ssl module reads keys only from files. This one is private and lasts a moment.
    with tempfile.NamedTemporaryFile("w") as file:
        file.write(certificate.pem + certificate.private_key)
        file.flush()
        context.load_cert_chain(file.name)
    return context
