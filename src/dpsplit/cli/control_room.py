"""`dpsplit counts`, `devices`, `acknowledge`, `lines` and `sign-in`."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated, BinaryIO, Literal

import typer

from dpsplit.cli.adapter import CommandGroup
from dpsplit.cli.labels import LabelOption
from dpsplit.cli.operator import (
    ConfigurationGroup,
    DevicesArgument,
    MonitorRuntime,
    OperatorRuntime,
    ReasonOption,
    build_monitor_runtime,
    run_calls,
)
from dpsplit.cli.output import (
    JsonOption,
    Result,
    describe_changes,
    format_local_reasons,
    format_on_time,
    format_table,
    format_time,
    print_note,
    print_table,
)
from dpsplit.common.errors import DpsplitError, InvalidInputError

if TYPE_CHECKING:
    from dpsplit.protocol.control_room_messages import CameraStatus

lines_app = CommandGroup("Import and export the cameras' counting lines and zones.")
_TIME_HELP = "A local time such as 2027-01-31T08:00, or an age such as 2h or 7d."
_DEVICE_COLUMNS = (
    *("Device", "State", "Alerts", "On time", "Local because of", "Round trip ms", "Network", "Last release"),
    *("Releases/s", "Edge", "Model", "Software", "Profile", "Certificate ends", "Epsilon spent", "Budget ends"),
)


def print_counts(
    runtime: MonitorRuntime,
    device_ids: Annotated[
        list[str] | None, typer.Option("--device", help="Only this camera. Repeat it for several.")
    ] = None,
    conditions: LabelOption = None,
    group_keys: Annotated[
        list[str] | None,
        typer.Option("--group-by", metavar="KEY", help="Sum the cameras with each value of this label. Repeatable."),
    ] = None,
    is_summed: Annotated[bool, typer.Option("--sum", help="Sum all selected cameras.")] = False,
    is_total: Annotated[
        bool, typer.Option("--total", help="As --sum, and also over all lines and directions, and over all zones.")
    ] = False,
    shape_name: Annotated[
        str | None, typer.Option("--line", "--zone", help="Only the line or zone of this name.")
    ] = None,
    kind: Annotated[
        Literal["track", "movement", "visit"] | None,
        typer.Option(help="Instead of crossings and occupancy: objects seen, pairs of lines, or time in zones."),
    ] = None,
    since: Annotated[str | None, typer.Option(help=f"{_TIME_HELP} By default, the start of the day.")] = None,
    until: Annotated[str | None, typer.Option(help="As --since. By default, now.")] = None,
    interval: Annotated[
        str | None,
        typer.Option(help="A row's interval, such as 1m, 1h or 1d. [default: 15m, and by cell the whole period]"),
    ] = None,
    cell_size_m: Annotated[
        int | None,
        typer.Option("--cell-size", metavar="METERS", help="Sum the vehicles' tracks, or a --line, by map cell."),
    ] = None,
    geojson_path: Annotated[
        Path | None, typer.Option("--geojson", dir_okay=False, help="Write the map cells, by default of 500 m, here.")
    ] = None,
    csv_path: Annotated[Path | None, typer.Option("--csv", dir_okay=False, help="Write the rows to this file.")] = None,
    as_json: JsonOption = False,
) -> None:
    """Print stored counts, by camera or summed. Time without a feed is missing, never zero."""
    import asyncio
    import contextlib

    import msgspec

    from dpsplit.common.files import open_file_atomically
    from dpsplit.counts.clients.label_client import LabelReader
    from dpsplit.counts.queries.count_reports import CountQuery, CountReport
    from dpsplit.counts.queries.counts import build_boundaries
    from dpsplit.counts.queries.positions.cell_reports import DEFAULT_CELL_SIZE_M, CellReport

    now_s = runtime.get_wall_time_s()
    if geojson_path and cell_size_m is None:
        cell_size_m = DEFAULT_CELL_SIZE_M
    if interval is None and cell_size_m is None:
        interval = "15m"
    if geojson_path and csv_path and geojson_path.resolve() == csv_path.resolve():
        raise InvalidInputError(f"--csv and --geojson both name {csv_path}")
    query = CountQuery(
        boundaries=build_boundaries(since=since, until=until, interval=interval, now_s=now_s),
        device_ids=device_ids or [],
        labels=conditions or [],
        group_by=group_keys or [],
        is_summed=is_summed,
        is_total=is_total,
        shape_name=shape_name,
        kind=kind,
        cell_size_m=cell_size_m,
    )
    report = (CountReport if cell_size_m is None else CellReport)(runtime, LabelReader(runtime), query, now_s)
    paths = csv_path, geojson_path
    geojson_rows: list[object] = []

    async def write_rows(csv_file: BinaryIO | None) -> int:
        """Write each page as it arrives, because a fleet's rows do not fit in memory."""
        row_count = 0
        async for page in report.fetch_pages():
            if csv_file:
                csv_file.write(await asyncio.to_thread(page.format_csv))
            if geojson_path:
                geojson_rows.extend(page.list_rows())
            if as_json:
                content = msgspec.json.encode(page.list_rows())
                typer.echo((b"," if row_count else b'{"rows":[') + content[1:-1], nl=False)
            elif not (csv_file or geojson_path):
                rows = msgspec.to_builtins(page.list_rows())
                print_table(
                    report.columns, ([None if value == "" else value for value in row.values()] for row in rows)
                )
            row_count += page.row_count
        return row_count

    with contextlib.ExitStack() as stack:
        csv_file, geojson_file = (stack.enter_context(open_file_atomically(path)) if path else None for path in paths)
        if csv_file:
            csv_file.write(report.format_csv_header())
        row_count = run_calls(runtime, write_rows(csv_file))
        if geojson_file and isinstance(report, CellReport):
            geojson_file.write(report.format_geojson(geojson_rows))
    if as_json:
        print("]}" if row_count else '{"rows":[]}')
    elif any(paths):
        print(f"wrote {row_count:,} rows to {' and '.join(str(path) for path in paths if path)}")
    if isinstance(report, CellReport):
        note = report.describe_unplaced_time() if row_count else "no camera has been counted in this time"
        if note:
            print_note(note)
    elif not row_count and conditions:
        print_note("no camera with all of these labels has counted anything")
    elif not row_count and kind == "track":
        print_note("no camera has been counted in this time")
    elif not row_count:
        print_note("nothing has been counted: draw lines on the page, or run `dpsplit lines import`")


def list_devices(
    runtime: MonitorRuntime,
    device_ids: DevicesArgument = None,
    search: Annotated[str, typer.Option(help="Part of a name, edge, profile, state or alert.")] = "",
    has_alert: Annotated[bool, typer.Option("--alerts", help="Only cameras with an alert.")] = False,
) -> Result:
    """Print each camera's state, alerts, on-time share, versions, certificate and budget."""
    import msgspec

    from dpsplit.counts.queries.cameras import fetch_cameras
    from dpsplit.protocol.control_room_messages import CamerasRequest

    response = run_calls(runtime, fetch_cameras(runtime, CamerasRequest(device_ids or None, search, has_alert)))
    table = format_table(_DEVICE_COLUMNS, map(_format_camera, response.cameras))
    return Result({"devices": msgspec.to_builtins(response.cameras)}, table, response.accounts_problem)


def _format_camera(camera: "CameraStatus") -> list[object]:
    cells = (
        camera.device_id,
        _format_state(camera),
        ",".join(alert.kind for alert in camera.alerts),
        format_on_time(camera.on_time_fraction),
        format_local_reasons(camera.local_fractions),
        camera.round_trip_ms,
        camera.network,
        camera.last_release_at_s and format_time(camera.last_release_at_s),
        None if camera.is_edge_unreachable else camera.releases_per_s,
        camera.edge,
        camera.model_version,
        camera.software_version,
        camera.profile,
        camera.certificate_expires_at_s and format_time(camera.certificate_expires_at_s).split()[0],
        camera.feature_epsilon and _format_spend(camera.feature_epsilon_spent or 0, camera.feature_epsilon),
        camera.runs_out_at_s and format_time(camera.runs_out_at_s).split()[0],
    )
    return [cell or "-" for cell in cells]


def _format_state(camera: "CameraStatus") -> str:
    if camera.is_edge_unreachable:
        return f"unknown: {camera.edge} does not answer"
    return f"{camera.state}: {camera.idle_reason}" if camera.idle_reason else camera.state


def _format_spend(spent_epsilon: float, budget_epsilon: float) -> str:
    return f"{spent_epsilon:,.0f} ({spent_epsilon / budget_epsilon:.2%})"


def acknowledge_alerts(
    device_ids: Annotated[list[str], typer.Argument(metavar="DEVICE...")],
    runtime: OperatorRuntime,
    reason: ReasonOption = "",
) -> Result:
    """Acknowledge the current alerts of cameras. An alert returns when its cause occurs again."""
    from dpsplit.counts.clients.feed_client import call_feed_service
    from dpsplit.protocol.control_room_messages import CHANGE_CAMERAS, ChangeRequest
    from dpsplit.protocol.identity import check_name

    request = ChangeRequest(acknowledged_device_ids=list(map(check_name, device_ids)), reason=reason)
    changed_ids = run_calls(runtime, call_feed_service(runtime, CHANGE_CAMERAS, request))
    return describe_changes("acknowledged", changed_ids, len(set(device_ids)))


@lines_app.command("import")
def import_layouts(
    path: Annotated[Path, typer.Argument(metavar="FILE", help="A JSON file, as `lines export` prints it.")],
    runtime: OperatorRuntime,
    reason: ReasonOption = "",
    should_overwrite: Annotated[
        bool, typer.Option("--overwrite", help="Also replace lines and zones that were saved after the file's export.")
    ] = False,
) -> Result:
    """Replace the lines and zones of each camera in the file. Other cameras keep theirs."""
    from dpsplit.counts.queries.cameras import apply_layouts, read_layout_file

    layouts, exported_digests = read_layout_file(path)
    digests = None if should_overwrite else exported_digests
    changed_ids = run_calls(runtime, apply_layouts(runtime, layouts, reason=reason, exported_digests=digests))
    return describe_changes("changed", changed_ids, len(layouts))


@lines_app.command("export")
def export_layouts(runtime: MonitorRuntime, device_ids: DevicesArgument = None, as_json: JsonOption = False) -> None:
    """Print the lines and zones of the named cameras, or of all, as JSON."""
    from dpsplit.counts.clients.feed_client import call_feed_service
    from dpsplit.counts.queries.cameras import format_layout_file
    from dpsplit.protocol.control_room_messages import GET_LAYOUTS, LayoutsRequest
    from dpsplit.protocol.identity import check_name

    request = LayoutsRequest(list(map(check_name, device_ids)) if device_ids else None)
    layouts = run_calls(runtime, call_feed_service(runtime, GET_LAYOUTS, request))
    typer.echo(format_layout_file(layouts).encode())  # `lines import` reads UTF-8 in any locale


def create_sign_in_link(
    runtime: OperatorRuntime,
    url: Annotated[str | None, typer.Option(help="The page's address, if it is not the one that `up` prints.")] = None,
) -> Result:
    """Print a secret link that signs one browser in as this operator for 12 hours, for live tracks and changes."""
    from dpsplit.configuration.endpoints import LOOPBACK_HOST
    from dpsplit.counts.clients.feed_client import call_feed_service
    from dpsplit.protocol.control_room_messages import ISSUE_TOKEN
    from dpsplit.protocol.messages import Empty

    token = run_calls(runtime, call_feed_service(runtime, ISSUE_TOKEN, Empty()))
    url = url or f"http://{LOOPBACK_HOST}:{_get_page_port(runtime.configuration)}/"
    link = f"{url}#/sign-in/{token.token}"
    return Result({"url": link, "expires_at_s": token.expires_at_s}, link)


def serve_page(
    runtime: MonitorRuntime,
    host: Annotated[str, typer.Option(help="Unless it is loopback, anyone can read the page.")] = "127.0.0.1",
    port: Annotated[int, typer.Option(min=0, max=65535)] = 8470,
    user_names: Annotated[
        list[str] | None, typer.Option("--allow-user", help="Also serve this local user, such as a proxy's.")
    ] = None,
) -> None:
    """Serve the control room's page: the fleet, every camera, live tracks, counts and outages."""
    import pwd

    from dpsplit.launcher.roles import configure_logging, run_until_terminated
    from dpsplit.monitoring.status_page import run_status_page

    try:
        user_ids = [int(name) if name.isdecimal() else pwd.getpwnam(name).pw_uid for name in user_names or ()]
    except KeyError as error:
        raise InvalidInputError(f"--allow-user: {error.args[0]}") from error
    configure_logging("page")
    run_until_terminated(
        run_status_page(runtime, host=host, port=port, on_ready=_print_page_address, allowed_user_ids=user_ids)
    )


async def serve_deployment_page(configuration: ConfigurationGroup) -> None:
    """Serve the page beside the servers of `dpsplit up`. Its failure does not stop them."""
    from dpsplit.configuration.endpoints import LOOPBACK_HOST
    from dpsplit.monitoring.status_page import run_status_page

    runtime, port = build_monitor_runtime(configuration), _get_page_port(configuration)
    try:
        await run_status_page(runtime, host=LOOPBACK_HOST, port=port, on_ready=_print_page_address)
    except DpsplitError as error:
        print_note(f"warning: {error}")


def _get_page_port(configuration: ConfigurationGroup) -> int:
    return next((endpoint.page_port for endpoint in configuration.feed_services), 0)


def _print_page_address(url: str) -> None:
    print_note(f"the page is at {url}")
