"""A revocation covers every key that an aggregation helper's name has had."""

import shutil

import pytest

from dpsplit.protocol.identity import Role
from dpsplit.trust.helper_keys import HelperKeys


@pytest.mark.parametrize("is_recorded_by_authority", [True, False])
async def test_revocation_covers_a_replaced_helper(fleet, is_recorded_by_authority):
    path = fleet.directory / "dpsplit.toml"
    settings = path.read_text()
    for _ in range(2):
        table = f'[aggregation_helper]\nname = "helper"\nport = 1\npublic_keys = "{HelperKeys().format_public_keys()}"'
        path.write_text(f"{settings}\n{table}\n")
        await fleet.run_command("enroll", "helper")
    if not is_recorded_by_authority:  # as after an enrolment with release 0.3
        shutil.rmtree(fleet.directory / "authority/certified-1/aggregation_helper", ignore_errors=True)
    await fleet.run_command("revoke", "helper", "--role", "aggregation_helper")
    assert (await fleet.run_command("fleet", "show", "--json"))["revoked_credential_count"] == 2


async def test_revocation_covers_a_replaced_helper_that_only_its_certificate_recorded(fleet):
    authority, role, path = fleet.deployment.authority, Role.AGGREGATION_HELPER, fleet.directory / "dpsplit.toml"
    (directory := fleet.configuration.get_credentials_directory(role, "helper")).mkdir(parents=True)
    certificate = authority.sign_certificate(role, "helper", HelperKeys().tls_key.public_key())
    (directory / "certificate.pem").write_bytes(authority.encode_chain(role, certificate))  # as `init --from` of 0.3
    table = f'[aggregation_helper]\nname = "helper"\nport = 1\npublic_keys = "{HelperKeys().format_public_keys()}"'
    path.write_text(f"{path.read_text()}\n{table}\n")
    await fleet.run_command("enroll", "helper")
    await fleet.run_command("revoke", "helper", "--role", "aggregation_helper")
    assert (await fleet.run_command("fleet", "show", "--json"))["revoked_credential_count"] == 2
