varve_add_library(varve_backup_cluster varve_backup_s3 varve_bench varve_cli_cluster
                  varve_cli_report varve_cli_transfer varve_gateway)
