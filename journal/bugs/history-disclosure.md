# History went to another S3 server, and was readable by all users

A model that read the library's source found that `AWS_ENDPOINT_URL_S3` overrides a configured `endpoint`, and one that tested the indexer showed it.
With `use_environment_credentials`, the library reads every `AWS_*` variable. The configured endpoint now has precedence. Without one, such a variable is refused: ignoring it
would send the history of an operator who relied on it to Amazon. Exports and Parquet share this code. Test: `environment_does_not_choose_the_s3_server`.

The second model saw modes 0755 and 0644 in an indexer's data. fjall has no option for modes, and a umask would also hide the Parquet files from their group. So each start
sets the two databases' directories to 0700, and a new `data_directory` gets that mode. Test: `new_and_existing_stores_are_private`.

Cost: a backup must run as the indexer's user or as root.
