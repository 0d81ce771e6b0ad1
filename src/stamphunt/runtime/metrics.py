"""Prometheus metrics of one process."""

import contextlib
import threading
from collections.abc import Callable, Iterator
from socketserver import ThreadingTCPServer
from typing import Any

from prometheus_client import CollectorRegistry, MetricsHandler, ProcessCollector
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric

from stamphunt.model.run import Endpoint
from stamphunt.transport.connection import REQUEST_COUNTS
from stamphunt.transport.credentials import Credentials
from stamphunt.transport.network import is_loopback, resolve_listen_address

_IDLE_TIMEOUT_SECONDS = 30.0

_Family = type[CounterMetricFamily] | type[GaugeMetricFamily]


class _Server(ThreadingTCPServer):
    allow_reuse_address = True
    daemon_threads = True

    def finish_request(self, request: Any, client_address: Any) -> None:
        request.settimeout(_IDLE_TIMEOUT_SECONDS)
        with contextlib.suppress(OSError):
            super().finish_request(request, client_address)


class Metrics:
    """Values are read at scrape time, on another thread, so they cost nothing on a hot path."""

    def __init__(self) -> None:
        self._sources: dict[str, tuple[_Family, str, Callable[[], float]]] = {}
        self._collectors: list[Callable[[], Iterator[Metric]]] = []

    def add_counter(self, name: str, description: str, get_value: Callable[[], float]) -> None:
        self._sources[name] = CounterMetricFamily, description, get_value

    def add_gauge(self, name: str, description: str, get_value: Callable[[], float]) -> None:
        self._sources[name] = GaugeMetricFamily, description, get_value

    def add_collector(self, collect: Callable[[], Iterator[Metric]]) -> None:
        """For metrics with labels."""
        self._collectors.append(collect)

    def collect(self) -> Iterator[Metric]:
        for collect in self._collectors:
            yield from collect()
        for name, (family, description, get_value) in list(self._sources.items()):
            yield family(f"stamphunt_{name}", description, value=float(get_value()))
        requests = CounterMetricFamily("stamphunt_requests", "Received RPCs", labels=["method"])
        for method_name, count in REQUEST_COUNTS.copy().items():
            requests.add_metric([method_name], count)
        yield requests

    def start_server(self, endpoint: Endpoint, credentials: Credentials) -> None:
        """Serve on the port after the RPC port. Other addresses than loopback use mutual TLS."""
        registry = CollectorRegistry()
        ProcessCollector(registry=registry)
        registry.register(self)
        # Not `start_http_server`: it wakes twice a second, and looks up the host's name in DNS.
        address = resolve_listen_address(endpoint.host), endpoint.port + 1
        server = _Server(address, MetricsHandler.factory(registry))
        if not is_loopback(endpoint.host):
            context = credentials.get_tls_context(server_side=True)
            # The handshake runs on the connection's thread, where a silent peer blocks nobody.
            server.socket = context.wrap_socket(
                server.socket, server_side=True, do_handshake_on_connect=False
            )
        threading.Thread(target=server.serve_forever, args=(None,), daemon=True).start()
