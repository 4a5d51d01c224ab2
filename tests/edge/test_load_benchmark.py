"""The capacity benchmarks' devices."""

import time

from dpsplit.protocol.identity import Role
from dpsplit.protocol.signatures import Signer


def test_each_trial_of_a_device_is_a_later_run(deployment, pytestconfig, monkeypatch):
    """A trial states its spend from 0, which an edge refuses within one run."""
    monkeypatch.syspath_prepend(pytestconfig.rootpath / "benchmarks")
    monkeypatch.setattr(Signer, "sign_statement", lambda _, statement: statement)
    from edge_load.dpsplit_edge import EdgeConnector

    deployment.build_runtime(Role.ACCOUNTANT)  # issues its credentials
    device = deployment.build_runtime(Role.DEVICE, "device-0")
    connector = EdgeConnector(None, deployment.configuration, [])
    first_grant = connector.sign_grant(device)
    time.sleep(0.01)
    assert connector.sign_grant(device).incarnation > first_grant.incarnation
