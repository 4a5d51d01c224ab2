"""`dpsplit enroll` and `dpsplit revoke`."""

import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import typer

from dpsplit.cli.adapter import CommandGroup, OptionGroup
from dpsplit.cli.confirmation import YesOption, confirm_changes
from dpsplit.cli.operator import (
    BudgetGroup,
    ConfigurationGroup,
    ConfigurationOption,
    CsvOption,
    DevicesArgument,
    OperatorRuntime,
    ReasonOption,
    build_operator_runtime,
    run_calls,
    run_with_client,
    select_devices,
)
from dpsplit.cli.output import (
    Result,
    describe_changes,
    print_note,
)
from dpsplit.common.errors import InvalidInputError, UnavailableError

if TYPE_CHECKING:
    from dpsplit.accountant.budget_options import BudgetOptions
    from dpsplit.accountant.ledger import BudgetPlan
    from dpsplit.administration.operator_client import Enrollment
    from dpsplit.protocol.labels import Labels
    from dpsplit.trust.authority import Authority

app = CommandGroup("Issue and renew credentials, and open accounts.")

_RoleName = Literal["device", "edge", "accountant", "coordinator", "feed", "store", "operator", "monitor"]
RoleOption = Annotated[_RoleName, typer.Option("--role")]
AuthorityOption = Annotated[
    Path | None,
    typer.Option("--authority", help="The certificate authority's directory. [default: beside the configuration]"),
]
BundlesArgument = Annotated[
    list[Path] | None, typer.Argument(metavar="[BUNDLE]...", help="Files, or directories of them.")
]
OutputDirectoryOption = Annotated[Path, typer.Option("--output-dir", help="The directory for the files written.")]


def _open_authority(
    context: typer.Context,
    authority_directory: AuthorityOption = None,
    configuration_path: ConfigurationOption = Path(),
) -> "Authority":
    """Lock the authority until the command ends. `rotate` replaces its keys, so it excludes every other command."""
    from dpsplit.configuration.deployment import get_deployment_directory, load_configuration
    from dpsplit.trust.authority import AUTHORITY_DIRECTORY_NAME, Authority, lock_authority
    from dpsplit.trust.revocation import record_local_identities

    directory = authority_directory or get_deployment_directory(configuration_path) / AUTHORITY_DIRECTORY_NAME
    context.with_resource(lock_authority(directory, is_exclusive=context.info_name == "rotate"))
    authority = Authority(directory)
    record_local_identities(load_configuration(configuration_path), authority)
    return authority


AuthorityGroup = Annotated["Authority", OptionGroup(_open_authority)]


@app.command("request")
def write_request(
    name: str,
    configuration: ConfigurationGroup,
    role_name: RoleOption = "device",
    output_directory: OutputDirectoryOption = Path(),
) -> Result:
    """On the device or server: generate its key, and write NAME.csr for the operator."""
    from dpsplit.protocol.identity import Role
    from dpsplit.trust.certificate_requests import REQUEST_SUFFIX, create_request

    content, identity = create_request(configuration, Role(role_name), name)
    output_directory.mkdir(parents=True, exist_ok=True)
    path, key_digest = output_directory / f"{name}{REQUEST_SUFFIX}", identity.key_digest.hex()
    path.write_bytes(content)
    hint = f"next, as the operator: dpsplit enroll sign {path.name} --role {role_name}"
    return Result({"request": str(path), "key_digest": key_digest}, f"wrote {path} for the key {key_digest}\n{hint}")


@app.command("sign")
def sign_requests(
    request_paths: Annotated[list[Path], typer.Argument(metavar="REQUEST...", help="Files, or directories of them.")],
    options: BudgetGroup,
    runtime: OperatorRuntime,
    authority: AuthorityGroup,
    role_name: RoleOption = "device",
    csv_path: CsvOption = None,
    is_replacement: Annotated[
        bool, typer.Option("--replace", help="Move existing accounts to new boards, and revoke the old keys.")
    ] = False,
    output_directory: OutputDirectoryOption = Path(),
    reason: ReasonOption = "",
    is_confirmed: YesOption = False,
) -> Result:
    """As the operator: open an account for each request, and write NAME.bundle. With --csv, only for its rows."""
    from dpsplit.accountant.budget_options import BudgetOptions, build_plans
    from dpsplit.administration.operator_client import Enrollment
    from dpsplit.protocol.identity import Role
    from dpsplit.trust import certificate_requests, enrollment
    from dpsplit.trust.authority import CERTIFICATE_LIFETIME_DAYS
    from dpsplit.trust.authority_checks import check_authority, check_authority_against_statement

    role = Role(role_name)
    applicants = certificate_requests.read_requests(request_paths, role)
    output_directory.mkdir(parents=True, exist_ok=True)
    if role is Role.DEVICE:
        devices = select_devices(None if csv_path else list(applicants), csv_path, options, has_labels=True)
        if missing_ids := sorted(devices.keys() - applicants.keys()):
            raise InvalidInputError(f"{csv_path}: {len(missing_ids)} devices have no request, first {missing_ids[:5]}")
        if ignored_ids := sorted(applicants.keys() - devices.keys()):
            print_note(f"{len(ignored_ids)} requests are not in {csv_path}, first {ignored_ids[:5]}")
        applicants = {device_id: applicants[device_id] for device_id in devices}
        expires_at_s = int(time.time()) + CERTIFICATE_LIFETIME_DAYS * 86400
        plans = build_plans(runtime.configuration, devices)
        enrollments = {
            device_id: Enrollment(applicants[device_id].identity.key_digest, plan, expires_at_s)
            for device_id, plan in plans.items()
        }
        run_with_client(runtime, lambda client: check_authority(client, authority))
        _check_existing_accounts(runtime, devices, plans)
        labels_by_device = _read_labels(runtime, csv_path)
        if is_replacement:
            _confirm_replacements(runtime, enrollments, is_confirmed=is_confirmed)
        changed_ids = run_with_client(
            runtime, lambda client: client.enroll_devices(enrollments, replace_keys=is_replacement, reason=reason)
        )
        _set_labels(runtime, labels_by_device, reason)
        if not is_replacement:
            _print_cap(runtime, [enrollments[device_id].plan for device_id in changed_ids])
    elif csv_path or is_replacement or options != BudgetOptions():
        raise InvalidInputError(f"--csv, --replace and budget options apply to devices, but --role is {role}")
    else:
        identities = [applicant.identity for applicant in applicants.values()]
        try:
            run_with_client(runtime, lambda client: check_authority(client, authority))
            run_with_client(runtime, lambda client: enrollment.log_certificates(client, identities, reason))
        except UnavailableError as error:
            if role is not Role.STORE:
                raise
            # The store may be waiting for this very member.
            check_authority_against_statement(runtime, authority)
            for identity in identities:
                enrollment.check_unrevoked(runtime, identity)
            certificate_requests.write_bundles(
                runtime.configuration, authority, [*applicants.values()], output_directory
            )
            raise UnavailableError(
                f"the bundles are in {output_directory}, but the store has not logged them: install them, start the "
                f"members, and repeat this command ({error})"
            ) from error
        changed_ids = list(applicants)
    certificate_requests.write_bundles(runtime.configuration, authority, [*applicants.values()], output_directory)
    note = f"bundles are in {output_directory}; next, on each host: dpsplit enroll install NAME.bundle"
    return describe_changes("replaced" if is_replacement else "enrolled", changed_ids, len(applicants), note)


def _read_labels(runtime: OperatorRuntime, csv_path: Path | None) -> "dict[str, Labels]":
    """Return the file's labels, checked before any account is opened. An empty cell removes no label here."""
    from dpsplit.administration.label_changes import check_label_changes
    from dpsplit.trust.device_table import read_label_table

    rows = read_label_table(csv_path, has_budget_options=True) if csv_path else {}
    labels_by_device = {
        device_id: {key: value for key, value in row.items() if value}
        for device_id, row in rows.items()
        if any(row.values())
    }
    if labels_by_device:
        run_with_client(runtime, lambda client: check_label_changes(client, labels_by_device))
    return labels_by_device


def _set_labels(runtime: OperatorRuntime, labels_by_device: "dict[str, Labels]", reason: str) -> None:
    from dpsplit.administration.label_changes import set_labels

    if labels_by_device:
        changed_ids = run_with_client(runtime, lambda client: set_labels(client, labels_by_device, reason=reason))
        keys = sorted(set[str]().union(*labels_by_device.values()))
        print_note(f"the columns {', '.join(keys)} are labels; they changed for {len(changed_ids):,} devices")


def _check_existing_accounts(
    runtime: OperatorRuntime, devices: "dict[str, BudgetOptions]", plans: "dict[str, BudgetPlan]"
) -> None:
    """An enrolment changes no existing budget. Refuse a stricter profile for one, and name the other unused options."""
    from dpsplit.accountant.ledger import PLAN_TOTAL_NAMES
    from dpsplit.privacy.profiles import PROFILE_EPSILONS

    if not (device_ids := [name for name, options in devices.items() if options.model_dump(exclude_none=True)]):
        return
    accounts = run_with_client(runtime, lambda client: client.read_existing_accounts(device_ids))
    if stricter_ids := [
        device_id
        for device_id, account in accounts.items()
        if (profile := devices[device_id].profile)
        and account.usage
        and PROFILE_EPSILONS[profile] < PROFILE_EPSILONS[account.usage.profile]
    ]:
        raise InvalidInputError(
            f"{len(stricter_ids)} devices are enrolled with a weaker profile, first {stricter_ids[:5]}, and an "
            "enrolment changes no existing budget; first run `dpsplit budget raise NAME --profile PROFILE`"
        )
    if unchanged_ids := [
        device_id
        for device_id, account in accounts.items()
        if any(getattr(account, name) != getattr(plans[device_id], name) for name in (*PLAN_TOTAL_NAMES, "usage"))
    ]:
        print_note(
            f"the budget options do not apply to {len(unchanged_ids)} devices that have an account, first "
            f"{unchanged_ids[:5]}; `dpsplit budget raise` changes a budget"
        )


def _confirm_replacements(
    runtime: OperatorRuntime, enrollments: "dict[str, Enrollment]", *, is_confirmed: bool
) -> None:
    """A file's frame limit is stored under an identifier that only the old key can compute."""
    accounts = run_with_client(runtime, lambda client: client.read_accounts(enrollments))
    if changes := [
        f"{device_id}: {len(account.frame_limits):,} files"
        for device_id, account in accounts.items()
        if account.frame_limits and account.key_digest != enrollments[device_id].key_digest
    ]:
        summary = "A new board can release the frames of these devices' video files a second time, at full charge:"
        confirm_changes(summary, changes, is_confirmed=is_confirmed)


def _print_cap(runtime: OperatorRuntime, plans: "list[BudgetPlan]") -> None:
    """A profile's name stood for another guarantee in earlier releases, so an enrolment states the present one."""
    from dpsplit.privacy.profiles import PROFILE_EPSILONS

    name = runtime.configuration.privacy.profile
    for enrolled_name in sorted({plan.usage.profile if plan.usage else name for plan in plans}):
        epsilon = PROFILE_EPSILONS[enrolled_name]
        print_note(f"profile {enrolled_name}: a release has at most epsilon {epsilon}, faces included")
        if epsilon > PROFILE_EPSILONS[name]:
            step = f'set privacy.profile = "{enrolled_name}" in the device\'s dpsplit.toml'
            print_note(f"no enrolment raises a device's cap; for epsilon {epsilon}, {step}")


@app.command("install")
def install_bundle(
    bundle_path: Annotated[Path, typer.Argument(metavar="BUNDLE")], configuration: ConfigurationGroup
) -> Result:
    """On the device or server: install the operator's answer. A running process uses it after its next start."""
    from dpsplit.protocol.identity import read_identity
    from dpsplit.trust import certificate_requests

    certificate = certificate_requests.install_bundle(configuration, bundle_path)
    identity, expiry_date = read_identity(certificate), certificate.not_valid_after_utc.date().isoformat()
    text = f"installed the credentials of {identity.role} {identity.name}, which expire on {expiry_date}"
    return Result({"role": identity.role, "name": identity.name, "expires_on": expiry_date}, text)


@app.command("local")
def enroll_devices_locally(
    options: BudgetGroup,
    runtime: OperatorRuntime,
    authority: AuthorityGroup,
    device_ids: DevicesArgument = None,
    csv_path: CsvOption = None,
    reason: ReasonOption = "",
) -> Result:
    """Request, sign and install in one step, for devices that run on the operator's own machine."""
    from dpsplit.accountant.budget_options import build_plans
    from dpsplit.trust.enrollment import enroll_local_devices

    devices = select_devices(device_ids, csv_path, options, has_labels=True)
    plans = build_plans(runtime.configuration, devices)
    _check_existing_accounts(runtime, devices, plans)
    labels_by_device = _read_labels(runtime, csv_path)
    changed_ids = run_calls(runtime, enroll_local_devices(runtime, authority, plans, reason=reason))
    _set_labels(runtime, labels_by_device, reason)
    _print_cap(runtime, [plans[device_id] for device_id in changed_ids])
    return describe_changes("enrolled", changed_ids, len(plans))


@app.command("operator")
def create_operator(
    name: str,
    configuration: ConfigurationGroup,
    authority: AuthorityGroup,
    revoked_names: Annotated[
        list[str] | None, typer.Option("--revoke", help="An operator to revoke before it can learn the new key.")
    ] = None,
    reason: ReasonOption = "",
) -> Result:
    """With the authority alone: create an operator on this machine, after every other is lost or revoked."""
    from dpsplit.protocol.identity import Role, check_name, read_identity
    from dpsplit.trust.enrollment import log_certificates
    from dpsplit.trust.revocation import revoke_credentials

    directory = configuration.get_credentials_directory(Role.OPERATOR, check_name(name))
    identity = read_identity(authority.issue_credentials(directory, Role.OPERATOR, name))
    runtime = build_operator_runtime(configuration, name)
    if revoked_names:  # every operator can read the log, and revoke a key that it names
        run_with_client(
            runtime,
            lambda client: revoke_credentials(client, authority, Role.OPERATOR, revoked_names, reason),
            allows_rollback=True,
        )
    run_with_client(runtime, lambda client: log_certificates(client, [identity], reason), allows_rollback=True)
    note = f"; {', '.join(revoked_names)} revoked" if revoked_names else ", and revoke each lost or stolen key"
    return describe_changes("enrolled", [name], 1, f"next: pass --operator {name}{note}")


@app.command("helper")
def replace_helper(runtime: OperatorRuntime, authority: AuthorityGroup, reason: ReasonOption = "") -> Result:
    """As the operator: trust aggregation_helper.public_keys in place of the earlier helper, and certify them."""
    from dpsplit.trust.helper_keys import enroll_helper

    directory = run_with_client(runtime, lambda client: enroll_helper(client, authority, reason))
    return Result(
        {"credentials_directory": str(directory)},
        f"wrote {directory}\nnext: send it and dpsplit.toml to the helper's operator, "
        "copy dpsplit.toml to every server and device, and restart them",
    )


@app.command("renew")
def renew_certificates(
    configuration: ConfigurationGroup,
    authority: AuthorityGroup,
    bundle_paths: BundlesArgument = None,
    output_directory: OutputDirectoryOption = Path(),
) -> Result:
    """As the operator: certify the same keys again, in new bundles. Without a BUNDLE, renew this machine's in place."""
    from dpsplit.trust.certificate_requests import renew_bundles, renew_local_credentials
    from dpsplit.trust.revocation import read_revoked_device_keys

    revoked_keys = read_revoked_device_keys(configuration)
    if bundle_paths:
        renewed_count = renew_bundles(
            configuration, authority, bundle_paths, output_directory, revoked_device_keys=revoked_keys
        )
    else:
        renewed_count = renew_local_credentials(configuration, authority, revoked_device_keys=revoked_keys)
    text = f"renewed: {renewed_count}; a running process uses its new certificate after its next start"
    return Result({"renewed_count": renewed_count}, text)


def revoke_devices(
    context: typer.Context,
    runtime: OperatorRuntime,
    names: Annotated[list[str] | None, typer.Argument(metavar="[NAME]...", show_default=False)] = None,
    role_name: Annotated[Literal[_RoleName, "aggregation_helper"], typer.Option("--role")] = "device",
    csv_path: CsvOption = None,
    reason: ReasonOption = "",
    authority_directory: AuthorityOption = None,
    configuration_path: ConfigurationOption = Path(),
) -> Result:
    """Revoke keys permanently. A device's account stays, for `enroll sign --replace`."""
    from dpsplit.protocol.identity import Role
    from dpsplit.trust.authority import ROTATED_ROLES
    from dpsplit.trust.revocation import revoke_credentials

    role, subjects, notes = Role(role_name), select_devices(names, csv_path), []
    if role is Role.DEVICE:
        changed_names = run_with_client(runtime, lambda client: client.revoke_devices(subjects, reason=reason))
    else:
        authority = _open_authority(context, authority_directory, configuration_path)
        # A compromised accountant could otherwise stay trusted, by reporting a rollback again and again.
        changed_names = run_with_client(
            runtime, lambda client: revoke_credentials(client, authority, role, subjects, reason), allows_rollback=True
        )
    if role in ROTATED_ROLES:
        notes.append(
            f"A leaked {role}'s keys stay useful until `dpsplit rotate` has finished a rotation whose step `switch` "
            "comes after this revocation."
        )
    if role is Role.STORE:
        notes.append("Enrol a new key for that member now: until it runs, the store stops if another member does.")
    return describe_changes("revoked", changed_names, len(subjects), "\n".join(notes))
