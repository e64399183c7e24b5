mod added_columns;
mod format;
mod history;
mod inputs;
mod model;
mod transactions;
