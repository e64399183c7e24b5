# Two backups to one object both succeeded

Found by a model that ran two backups of 78 MB to one name in MinIO at once. The name was checked only at the start, so the later replaced the earlier.
It is now checked again just before the upload is completed. That leaves the time of one request, since `object_store` has no condition for completing an upload.

In the same test, killing MinIO in the middle of an upload left no object, and in the middle of a download made `restore` and `restore --check` fail.
