import pytest

from dpsplit.common.errors import InvalidInputError
from dpsplit.protocol.identity import Role
from dpsplit.transport.credentials import Credentials
from dpsplit.trust import certificate_requests
from tests.support.deployment import Deployment


@pytest.mark.parametrize("batch_size", [2, 5], ids=["worker processes", "one process"])
def test_renewal_keeps_keys_repairs_shared_files_and_is_all_or_nothing(tmp_path, monkeypatch, batch_size):
    monkeypatch.setattr(certificate_requests, "_BATCH_SIZE", batch_size)
    deployment = Deployment(tmp_path)
    devices = [deployment.build_runtime(Role.DEVICE, f"camera-{index}").credentials for index in range(5)]
    old_certificates = {device.certificate_path.read_bytes() for device in devices}
    devices[3].authority_path.write_text("damaged")
    assert certificate_requests.renew_local_credentials(deployment.configuration, deployment.authority) == 5
    assert [Credentials(device.directory).identity for device in devices] == [device.identity for device in devices]
    assert old_certificates.isdisjoint(device.certificate_path.read_bytes() for device in devices)
    assert devices[3].authority_path.read_bytes() == devices[0].authority_path.read_bytes()

    certificate = devices[0].certificate_path.read_bytes()
    devices[4].certificate_path.write_text("damaged")
    with pytest.raises(InvalidInputError, match=r"camera-4/certificate\.pem: not a certificate"):
        certificate_requests.renew_local_credentials(deployment.configuration, deployment.authority)
    assert devices[0].certificate_path.read_bytes() == certificate
