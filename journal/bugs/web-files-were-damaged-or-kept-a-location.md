# A damaged photo was stored, an animation lost its frames, and a video kept its location

web-15, daily-13. Found by model testers of the web client.

**Symptom.** A GIF became one JPEG frame, and a video kept its tags. In 0.6.0, a damaged JPEG replaced a good avatar. [An earlier fix](photo-kept-its-location.md) refused that already, but with the advice to save it as JPEG.

**Cause.** Every file was either drawn on a canvas or sent unchanged.

**Fix.** The refusal says that the photo is damaged. A check for the end marker was tried and removed: Chromium refuses every truncated JPEG by itself. An animated GIF, PNG or WebP keeps only the blocks that display it. In an MP4, QuickTime or Matroska file, the metadata and the tracks without sound or picture are overwritten, so no offset changes. Files from FFmpeg and Pillow had all frames and no tag afterwards.

**Tests.** Seen to fail without the fix: "a damaged JPEG replaces no avatar, and is not attached" (only by its message), "an animated GIF keeps its frames, but no comment", "a video loses its location, and keeps its frames".

**Cost.** An animation over 1 MiB is refused. A video loses its subtitles, and one that cannot be parsed is refused.
