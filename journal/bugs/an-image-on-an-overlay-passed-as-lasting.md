# An image on an overlay passed as lasting storage

Blocks were freed into a loop device whose file lay on an overlay, or in another image that lay in memory.

**Found by** a tester of the first fix for overlays, as a lead.

**Cause.** A loop device's file had a test of its own, which knew only tmpfs and ramfs.

**Fix.** The file gets the same test as any folder, through any number of loop devices.

**Tests.** `TestEventsAreNotFreedIntoAnImageOnAnOverlay` and `TestEventsAreNotFreedIntoAnImageInAnImageInMemory`.

**Cost.** In a container, an image whose path exists only on the host is judged by the container's root, and so is refused. Kestrel still does not see through the device mapper, FUSE, or a mount that hides its own image.
