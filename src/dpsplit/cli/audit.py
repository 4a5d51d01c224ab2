"""`dpsplit audit`."""

from pathlib import Path
from typing import Annotated, Any

import typer

from dpsplit.cli import model_options
from dpsplit.cli.output import JsonOption, build_progress_printer, print_json, print_table, stdout_console
from dpsplit.cli.source_options import FaceSizesOption
from dpsplit.common.errors import DpsplitError, InvalidInputError
from dpsplit.common.version import get_software_version
from dpsplit.privacy.guarantees import APPEARANCE_DURATION_S
from dpsplit.privacy.profiles import DEFAULT_PROFILE_NAME, get_profile

_ACCESS_TITLES = {
    "released": "10 s of releases",
    "unlimited": "Releases without a time limit",
    "no_access": "Releases with blank faces and plates",
    "noise_free": "An ordinary split's first layer (control)",
}


def _print_summary(report: dict[str, Any]) -> None:
    keys = ("face_identification_rate", "plate_character_rate", "reconstruction_ssim")
    stdout_console.print(f"A trained attacker without the video, on {report['trial_count']} synthetic appearances:")
    print_table(
        ("Attacker sees", "Face identified", "Plate character read", "Reconstruction SSIM"),
        (
            (title, *(f"{report[access][key]:.3f} +- {report[access]['standard_errors'][key]:.3f}" for key in keys))
            for access, title in _ACCESS_TITLES.items()
        ),
    )
    stdout_console.print("A trained attacker without the video, on faces at a door for 10 s:")
    print_table(
        ("Door", "Trials", "Chance", "Identified", "Most identifiable heads", "Control"),
        (
            (
                name,
                row["trial_count"],
                f"{row['chance_rate']:.1%}",
                f"{row['rate']:.1%} +- {row['standard_error']:.1%}",
                ", ".join(f"{rate:.0%}" for rate in row["worst_entry_rates"]),
                f"{row['control_rate']:.1%}",
            )
            for name, row in report["attackers"]["door"].items()
        ),
    )
    stdout_console.print("Informed attackers. A long stay is 5 minutes for a face, and an hour for a plate:")
    print_table(
        ("Attacker", "Subject", "Chance", "10 s", "Long stay", "Control"),
        (
            (attacker, scenario, *(f"{row[key]:.1%}" for key in ("chance_rate", "rate", "long_rate", "control_rate")))
            for attacker, rows in report["attackers"].items()
            if attacker != "door"
            for scenario, row in rows.items()
        ),
    )


def _print_timing(report: dict[str, Any]) -> None:
    keys = (
        "source",
        "has_output",
        "is_training",
        "has_real_time",
        "camera_count",
        "is_in_phase",
        "cuts_link",
        "segment_count",
        "bits_per_s",
        "min_detectable_bits_per_s",
    )
    rows = (
        [f"{row[key]:.3g}" if isinstance(row[key], float) else row[key] for key in keys]
        for row in report["timing"]["cases"]
    )
    print_table(keys, rows)


def _check_controls(attackers: dict[str, dict[str, dict[str, Any]]]) -> None:
    """Raise if even the best attacker has missed the planted leak of a scenario."""
    from dpsplit.monitoring.audit_records import is_control_effective

    failed_names = [
        name
        for name, row in (attackers["known_secret"] | attackers["door"]).items()
        if not is_control_effective(row["control_rate"], row["chance_rate"])
    ]
    if failed_names:
        raise DpsplitError(
            f"the control stayed near chance for {', '.join(failed_names)}, so those rows show nothing. "
            "The model may not detect their subjects"
        )


def audit_model(
    profile: model_options.ProfileOption = DEFAULT_PROFILE_NAME,
    model: model_options.ModelOption = None,
    network: model_options.NetworkOption = "auto",
    video: Annotated[
        list[Path] | None, typer.Option(help="Place the informed attackers' faces and plates in this video.")
    ] = None,
    door_video: Annotated[
        list[Path] | None,
        typer.Option(help="A video of near, frontal faces. Give two or more: the others train the attack on each."),
    ] = None,
    faces: Annotated[Path | None, typer.Option(help="A directory with one image per head. Default: synthetic.")] = None,
    _face_sizes: FaceSizesOption = None,
    seed: model_options.SeedOption = 0,
    appearance_count: Annotated[int, typer.Option(min=1, help="Appearances per scenario, video or door.")] = 3,
    stride: Annotated[
        int,
        typer.Option(min=1, help="Run the network on one frame in this many, as a slow board does."),
    ] = 1,
    training_count: Annotated[int, typer.Option(min=16, help="Appearances on which an attack is trained.")] = 8000,
    trial_count: Annotated[int, typer.Option(min=1, help="Appearances on which a trained attack is scored.")] = 2000,
    picture: Annotated[Path | None, typer.Option(help="Write originals and reconstructions to this PNG file.")] = None,
    timing: Annotated[bool, typer.Option("--timing", help="Measure what a device's timing reveals instead.")] = False,
    duration: Annotated[
        float | None,
        typer.Option(min=0.2, max=3600, help="Seconds of each case of --timing (60), or of each appearance (10)."),
    ] = None,
    graphs: model_options.GraphsOption = None,
    as_json: JsonOption = False,
) -> None:
    """Attack faces and plates over 10 s appearances, at the most that the token bucket allows."""
    # It imports Numba, so no other command may wait for it
    from dpsplit.device.camera.network_pacer import MAX_STRIDE

    if stride > MAX_STRIDE:
        raise InvalidInputError(f"--stride must be at most {MAX_STRIDE}, got {stride}")
    loaded_graphs, loaded_model = model_options.load_detector(model, graphs, network)
    if timing:
        from dpsplit.tools.audit.timing import TimingSettings, run_timing_audit

        settings = TimingSettings(model=loaded_model, duration_s=duration or 60, seed=seed, graph_directory=graphs)
        report = run_timing_audit(settings)
        (print_json if as_json else _print_timing)({"timing": report})
        if not report["control_bits_per_s"]:
            raise DpsplitError("no control leaked, so this run shows nothing. Use idle cores or a longer --duration")
        return
    model_options.require_module("torch")
    model_options.require_module("skimage")
    if picture and not (picture.suffix.lower() == ".png" and picture.parent.is_dir()):
        raise InvalidInputError(f"--picture = {picture}: expected a .png file in an existing directory")
    from dpsplit.tools.audit import galleries
    from dpsplit.tools.audit.copies import AuditTarget
    from dpsplit.tools.audit.door_audit import audit_doors
    from dpsplit.tools.audit.door_footage import collect_doors
    from dpsplit.tools.audit.footage import collect_appearances
    from dpsplit.tools.audit.informed_audit import audit_appearances
    from dpsplit.tools.audit.trained_audit import run_trained_attacks

    target = AuditTarget(
        graphs=loaded_graphs,
        model=loaded_model,
        profile=get_profile(profile),
        galleries={
            "face": galleries.load_faces(faces) if faces else galleries.render_faces(),
            "plate": galleries.render_plates(),
        },
        seed=seed,
        stride=stride,
    )
    doors = collect_doors(door_video or (), seed=seed, clip_count=appearance_count, duration_s=duration)
    appearances = collect_appearances(video or (), seed=seed, appearance_count=appearance_count, duration_s=duration)
    attackers = audit_appearances(target, appearances, build_progress_printer)
    attackers["door"] = audit_doors(target, doors, build_progress_printer)
    trained = run_trained_attacks(
        target,
        training_count=training_count,
        trial_count=trial_count,
        picture_path=picture,
        build_progress_callback=build_progress_printer,
    )
    network_name = loaded_model.network_names[0]
    report = {
        "network_digest": loaded_model.select_network(network_name).digest.hex(),
        "network": network_name,
        "profile": profile,
        "software_version": get_software_version(),
        "stride": stride,
        "seed": seed,
        "duration_s": duration or APPEARANCE_DURATION_S,
        "has_real_faces": faces is not None,
        "has_real_footage": bool(video),
        "chance_rates": {subject: 1 / len(gallery) for subject, gallery in target.galleries.items()},
    }
    report |= trained | {"attackers": attackers}
    (print_json if as_json else _print_summary)(report)
    _check_controls(attackers)
