worldkeep_module::module! {}
