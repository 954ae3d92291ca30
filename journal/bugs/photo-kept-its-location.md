# The web client published a photo with its location

**Found by** a model tester who used the product as an app developer (`daily-9`).

**Symptom.** A HEIC photo was uploaded unchanged, with its GPS directory.

**Cause.** The client removes metadata by encoding the photo again. If the browser could not decode it, or the file had no type, it was sent as an arbitrary file.

**Fix.** A file is a photo if its type or its first bytes say so. A photo is encoded again or refused, with a message that names the cause. SVG stays a document, since it has no Exif data.

**Cost.** Chromium and Firefox users must convert HEIC, TIFF and raw photos first. Videos and documents keep their metadata, and are not called photos.

**Test.** "no photo is sent with its metadata, whatever its name" in `tests/browser/files.test.js` failed before.
