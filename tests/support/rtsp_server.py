"""GStreamer's RTSP server on loopback: `/usr/bin/python3 rtsp_server.py MP4_FILE PORT USER PASSWORD PAYLOADER`.

It runs on Debian's interpreter, which has the bindings. Each connection plays the file from its start, in real time.
"""

import sys

import gi

gi.require_versions({"Gst": "1.0", "GstRtsp": "1.0", "GstRtspServer": "1.0"})
from gi.repository import GLib, Gst, GstRtsp, GstRtspServer  # noqa: E402

path, port, user, password, payloader = sys.argv[1:]
Gst.init(None)
factory = GstRtspServer.RTSPMediaFactory()
factory.set_launch(f'( filesrc location="{path}" ! qtdemux ! {payloader} name=pay0 )')
factory.set_protocols(GstRtsp.RTSPLowerTrans.TCP)
permissions = GstRtspServer.RTSPPermissions()
for permission in ("media.factory.access", "media.factory.construct"):
    permissions.add_permission_for_role("viewer", permission, True)
factory.set_permissions(permissions)
token = GstRtspServer.RTSPToken()
token.set_string("media.factory.role", "viewer")
authentication = GstRtspServer.RTSPAuth()
authentication.add_basic(GstRtspServer.RTSPAuth.make_basic(user, password), token)
server = GstRtspServer.RTSPServer(address="127.0.0.1", service=port)
server.set_auth(authentication)
server.get_mount_points().add_factory("/street", factory)
if server.attach(None):
    print("ready", flush=True)
    GLib.MainLoop().run()
