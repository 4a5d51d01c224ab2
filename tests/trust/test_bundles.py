"""A host installs only signed bundles, and never returns to a retired key."""

import itertools
import json
import shutil

import pytest

from dpsplit.common.errors import InvalidInputError
from dpsplit.protocol.identity import Role
from dpsplit.transport.credentials import Credentials
from dpsplit.trust import certificate_requests
from dpsplit.trust.authority import STEPS, Authority, Rotation


class Host:
    def __init__(self, deployment):
        self._deployment, self._configuration = deployment, deployment.configuration
        self.directory = self._configuration.get_credentials_directory(Role.DEVICE, "camera")
        request_path = deployment.directory / "camera.csr"
        request_path.write_bytes(certificate_requests.create_request(self._configuration, Role.DEVICE, "camera")[0])
        self._applicants = list(certificate_requests.read_requests([request_path], Role.DEVICE).values())

    def sign_bundle(self, name):
        (directory := self._deployment.directory / name).mkdir()
        authority = Authority(self._deployment.authority.directory)
        certificate_requests.write_bundles(self._configuration, authority, self._applicants, directory)
        return directory / "camera.bundle"

    def sign_rotation(self, finished_count=0):
        """Return the bundle of each step."""
        paths = []
        for step in STEPS:
            rotation = Rotation(step, 0, finished_count=finished_count)
            Authority(self._deployment.authority.directory).write_rotation(rotation)
            paths.append(self.sign_bundle(f"{step}-{finished_count}"))
        return paths

    def install_bundle(self, path):
        certificate_requests.install_bundle(self._configuration, path)

    def read_files(self):
        return {path.name: path.read_bytes() for path in self.directory.iterdir()}

    def remove_number(self):
        """Give the trust file the content that releases 0.1 and 0.2 wrote."""
        trust = json.loads((self.directory / "trust.json").read_text())
        del trust["number"]
        (self.directory / "trust.json").write_text(json.dumps(trust))


@pytest.mark.parametrize("is_installed", [False, True])
@pytest.mark.parametrize("signatures", [None, [], [""], "kept"])
def test_altered_bundle_is_refused(deployment, tmp_path, is_installed, signatures):
    host = Host(deployment)
    path = host.sign_bundle("bundles")
    if is_installed:
        host.install_bundle(path)
    files, bundle = host.read_files(), json.loads(path.read_text())
    bundle["trust"] = Authority.create(tmp_path / "foreign").trust_json.decode()
    if signatures != "kept":
        del bundle["signatures"]
        bundle |= {} if signatures is None else {"signatures": signatures}
    path.write_text(json.dumps(bundle))
    with pytest.raises(InvalidInputError, match=r"has no signature|is damaged"):
        host.install_bundle(path)
    assert host.read_files() == files


@pytest.mark.parametrize("has_number", [True, False])
def test_no_earlier_bundle_installs_after_a_later_one(deployment, has_number):
    host = Host(deployment)
    paths = [host.sign_bundle("first"), *itertools.chain(host.sign_rotation(), host.sign_rotation(1))]
    for index, path in enumerate(paths):
        host.install_bundle(path)
        host.install_bundle(path)
        assert Credentials(host.directory).trust.number == index + 1
        if not has_number and index % len(STEPS) == 0:  # no rotation is under way
            host.remove_number()
        files = host.read_files()
        for earlier_path in paths[:index]:
            with pytest.raises(InvalidInputError, match=r"is older than|another deployment's authority"):
                host.install_bundle(earlier_path)
            assert host.read_files() == files


def test_earlier_bundle_keeps_the_installed_revocations(deployment):
    host = Host(deployment)
    earlier_path = host.sign_bundle("earlier")
    deployment.authority.add_revocations(frozenset([bytes(32)]))
    for path in host.sign_bundle("later"), earlier_path:
        host.install_bundle(path)
        assert Credentials(host.directory).trust.revoked_key_digests == {bytes(32)}


def test_second_rotation_from_a_copy_of_the_authority_is_refused(deployment, tmp_path):
    host = Host(deployment)
    copy_path = shutil.copytree(deployment.authority.directory, tmp_path / "copy")
    host.install_bundle(host.sign_rotation()[0])
    deployment.authority = Authority(copy_path)
    deployment.authority.write_rotation(Rotation("start", 0))
    with pytest.raises(InvalidInputError, match="is older than"):
        host.install_bundle(host.sign_bundle("forked"))
