import pytest

from dpsplit.protocol import messages
from dpsplit.protocol.errors import PermissionDeniedError
from dpsplit.protocol.identity import Role
from dpsplit.protocol.signatures import Signed, Signer, verify_statement


async def test_signature_binds_the_body_and_the_kind_of_statement(deployment):
    credentials = deployment.build_runtime(Role.ACCOUNTANT).credentials
    signed = Signer(credentials).sign_statement(grant := messages.Grant("camera", 1, 5))
    assert verify_statement(signed, messages.Grant, credentials.trust) == grant
    with pytest.raises(PermissionDeniedError):
        verify_statement(signed, messages.Receipt, credentials.trust)
    with pytest.raises(PermissionDeniedError):
        verify_statement(Signed(signed.body[:-1] + b"\x06", signed.signature), messages.Grant, credentials.trust)
