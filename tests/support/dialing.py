"""What a test needs to open connections by hand: credentials, and a handler for a dialer."""

from tidegraph.net.auth.clusterfile import Certificates, ClusterFile
from tidegraph.net.auth.credentials import Credential
from tidegraph.net.auth.tls import generate_certificate
from tidegraph.protocol.wire import ClientHello


def new_cluster(address: str, tls: bool = False) -> ClusterFile:
    certificates = None
    if tls:
        certificates = Certificates(generate_certificate("a"), generate_certificate("b"))
    return ClusterFile(address, Credential.generate(), certificates)


class Recorder:
    """A dialer's handler that remembers everything."""

    def __init__(self, hello=None):
        self._hello = hello or ClientHello("ada")
        self.welcomes, self.messages, self.links, self.ends, self.failures = [], [], [], [], []

    def hello(self):
        return self._hello

    def joined(self, welcome):
        self.welcomes.append(welcome)

    def received(self, messages):
        self.messages += messages

    def link_changed(self, up):
        self.links.append(up)

    def ended(self, reason):
        self.ends.append(reason)

    def dial_failed(self, error):
        self.failures.append(error)
