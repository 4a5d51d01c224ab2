# Example alert rules. They assume one scrape job, named dpsplit, for all servers (docs/control-room.md).
# docs/on-call.md has the action for each.
groups:
  - name: dpsplit-cameras
    rules:
      - alert: CameraViewChanged
        expr: dpsplit_camera_alert{kind=~"covered|moved"} == 1
        annotations: {summary: "Camera {{ $labels.device }} may be {{ $labels.kind }}"}
      - alert: CameraCountsUnreliable
        expr: dpsplit_camera_alert{kind=~"crowded|low_level|low_frame_rate|weak_tracks|slow_board"} == 1
        for: 15m
        annotations: {summary: "The counts of camera {{ $labels.device }} are flagged as {{ $labels.kind }}"}
      - alert: CameraLate
        expr: dpsplit_camera_alert{kind=~"slow_link|slow_edge|late_frames"} == 1
        for: 15m
        annotations: {summary: "Over 10% of the results of camera {{ $labels.device }} are local: {{ $labels.kind }}"}
      - alert: CamerasWithoutFeed
        expr: dpsplit_camera_alerts{kind=~"closed|outdated"} > 0
        annotations: {summary: "{{ $value }} cameras are {{ $labels.kind }}, and have no feed"}
      - alert: CameraSilent
        expr: dpsplit_camera_alert{kind="silent"} == 1
        for: 15m
        annotations: {summary: "No release arrives from camera {{ $labels.device }}"}
      - alert: ManyCamerasStopped
        expr: dpsplit_cameras{state="offloading"} < 0.8 * (dpsplit_cameras{state="offloading"} offset 5m)
        for: 1m
        annotations: {summary: "A fifth of the cameras stopped offloading within 5 minutes"}
      - alert: BudgetsExhausted
        expr: dpsplit_camera_alerts{kind="exhausted"} > 0
        annotations: {summary: "{{ $value }} cameras have spent their privacy budget"}
      - alert: BudgetsRunningOut
        expr: dpsplit_budgets_running_out{within_days="30"} > 0
        for: 1h
        annotations: {summary: "The privacy budget of {{ $value }} cameras ends within 30 days"}
      - alert: CameraCertificatesExpiring
        expr: dpsplit_camera_alerts{kind="certificate"} > 0
        annotations: {summary: "The certificates of {{ $value }} cameras need renewal"}
      - alert: CrossingsNotPublished
        expr: rate(dpsplit_feed_unpublished_crossings_total[5m]) > 0
        for: 5m
        annotations: {summary: "Crossings expire before the MQTT broker takes them; they are still counted"}
  - name: dpsplit-districts
    rules:
      - alert: DistrictLate
        expr: dpsplit_edge_late == 1
        annotations: {summary: "Over 5% of the results at {{ $labels.instance }} are local. Cause: {{ $labels.reason }}"}
      - alert: DistrictBelowTarget
        expr: |
          sum by (instance) (rate(dpsplit_edge_frames_total{outcome="on_time"}[15m]))
            / sum by (instance) (rate(dpsplit_edge_frames_total[15m])) < 0.99
        for: 15m
        annotations: {summary: "{{ $value | humanizePercentage }} of the frames at {{ $labels.instance }} are on time"}
  - name: dpsplit-servers
    rules:
      - alert: ServerDown
        expr: up{job="dpsplit"} == 0
        for: 1m
        annotations: {summary: "{{ $labels.instance }} does not answer"}
      - alert: FeedServiceBehind
        expr: dpsplit_feed_backlog_reports > 60
        for: 15m
        annotations: {summary: "{{ $labels.instance }} has yet to read {{ $value }} reports from the edges"}
      - alert: EdgeRefusesReleases
        expr: |
          sum by (instance) (rate(dpsplit_edge_releases_total{status!="ok"}[5m]))
            > 0.01 * sum by (instance) (rate(dpsplit_edge_releases_total[5m]))
        for: 5m
        annotations: {summary: "{{ $labels.instance }} refuses more than 1% of its releases"}
      - alert: ServerCertificateExpiring
        expr: dpsplit_certificate_expiry_timestamp_seconds - time() < 60 * 86400
        annotations: {summary: "The certificate of {{ $labels.instance }} expires within 60 days"}
